package rove.client;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Reads a flag that each ticket turns on for its transaction. PostgreSQL 14 and later report each change of that setting,
 * so the driver hears of the transaction's end with the answer to whatever ends it. This sends nothing to the database.
 */
final class Watch {
  private static final String FLAG = "default_transaction_read_only";
  /** The driver's method that gives a reported setting, as some class sees it, or null. */
  private static final ClassValue<Method> GETTERS = new ClassValue<>() {
    @Override
    protected Method computeValue(Class<?> type) {
      try {
        return Class.forName("org.postgresql.PGConnection", false, type.getClassLoader())
            .getMethod("getParameterStatus", String.class);
      } catch (ReflectiveOperationException absent) {
        return type == Watch.class ? null : get(Watch.class);
      }
    }
  };

  private final Method getter;
  private final Object driver;

  private Watch(Method getter, Object driver) {
    this.getter = getter;
    this.driver = driver;
  }

  /** Precedes a ticket's entry. Returns null if the driver shows no reports, or the flag is on already. */
  static Watch of(Connection db) throws SQLException {
    Method getter = GETTERS.get(db.getClass());
    if (getter == null || !db.isWrapperFor(getter.getDeclaringClass())) return null;
    Watch watch = new Watch(getter, db.unwrap(getter.getDeclaringClass()));
    return watch.isFlagged() ? null : watch;
  }

  boolean isFlagged() {
    try {
      return "on".equals(getter.invoke(driver, FLAG));
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }
}
