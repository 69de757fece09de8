package rove.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;

/** The PostgreSQL driver's own connection, which the library knows only by reflection. */
record PgDriver(Class<?> type, Object connection) {
  /** The driver's interface, as some class sees it, or null. */
  private static final ClassValue<Class<?>> TYPES = new ClassValue<>() {
    @Override
    protected Class<?> computeValue(Class<?> user) {
      try {
        return Class.forName("org.postgresql.PGConnection", false, user.getClassLoader());
      } catch (ClassNotFoundException absent) {
        return user == PgDriver.class ? null : get(PgDriver.class);
      }
    }
  };

  /** Returns null for any other driver. */
  static PgDriver of(Connection db) throws SQLException {
    Class<?> type = TYPES.get(db.getClass());
    return type != null && db.isWrapperFor(type) ? new PgDriver(type, db.unwrap(type)) : null;
  }

  /** Returns null if this release of the driver has no such method. */
  Object call(String method, Object... args) {
    try {
      return type.getMethod(method, Arrays.stream(args).map(Object::getClass).toArray(Class<?>[]::new)).invoke(connection, args);
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }
}
