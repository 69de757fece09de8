package rove.client;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * Reads a flag that each ticket turns on for its transaction. PostgreSQL 14 and later report each change of that setting,
 * so the driver hears of the transaction's end with the answer to whatever ends it. This sends nothing to the database.
 */
final class Watch {
  private static final String FLAG = "default_transaction_read_only";

  private final PgDriver driver;

  private Watch(PgDriver driver) {
    this.driver = driver;
  }

  /** Precedes a ticket's entry. Returns null if the driver shows no reports, or the flag is on already. */
  static Watch of(Connection db) throws SQLException {
    Watch watch = new Watch(PgDriver.of(db));
    return watch.driver == null || watch.isFlagged() ? null : watch;
  }

  boolean isFlagged() {
    return "on".equals(driver.call("getParameterStatus", FLAG));
  }
}
