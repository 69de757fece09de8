package rove.client;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Tells the database that whatever a session runs may have a flow, so that its events with no ticket are unsure. The mark
 * is a setting's existence, which no rollback or reset undoes. A pooler's sessions get none, since other programs use them.
 * Its methods may run a query, so no transaction may be open.
 */
final class SessionMark {
  /** By the driver's own connection, which outlasts a pool's leases. */
  private static final Map<Object, SessionMark> MARKS = Collections.synchronizedMap(new WeakHashMap<>());

  /** The server's process, as the driver was told it. A pooler makes one up. */
  private final int process;
  private volatile Boolean possible;
  private volatile boolean set;

  private SessionMark(int process) {
    this.process = process;
  }

  static SessionMark of(Connection db) throws SQLException {
    PgDriver driver = PgDriver.of(db);
    if (driver == null || !(driver.call("getBackendPID") instanceof Integer process)) return new SessionMark(0);
    return MARKS.computeIfAbsent(driver.connection(), absent -> new SessionMark(process));
  }

  boolean isPossible(Connection db) throws SQLException {
    if (possible == null) possible = process != 0 && select(db, "pg_backend_pid()").equals(String.valueOf(process));
    return possible;
  }

  void set(Connection db) throws SQLException {
    if (!set) select(db, "set_config('rove.wrapped_session', '', false)");
    set = true;
  }

  private static String select(Connection db, String expression) throws SQLException {
    try (Statement statement = db.createStatement(); ResultSet row = statement.executeQuery("SELECT " + expression)) {
      row.next();
      return row.getString(1);
    }
  }
}
