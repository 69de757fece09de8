package rove.client;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.Reader;
import java.io.StringReader;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;

/** Pays for parcels over JDBC, each in the way that it is named after, and releases them. A Go test has the verdicts. */
final class Till {
  private final Rove rove = new Rove(new Options().tls(Trust.fromEnvironment().context()));
  private final DataSource pool = Outbox.wrap(rove, Database.at(System.getenv("DATABASE")));
  private final PreparedStatement early = pool.getConnection().prepareStatement("INSERT INTO payments VALUES (?)");

  private Till() throws Exception {}

  public static void main(String[] parcels) throws Exception {
    Till till = new Till();
    if (parcels[0].equals("migrations")) {
      till.migrate();
      till.rollBackInTheFirstFlow();
      till.shareAConnection();
      return;
    }
    for (String parcel : parcels) {
      Flow.fork().run(() -> {
        till.rove.emit("parcel", parcel, "ordered");
        try (Connection db = till.pool.getConnection()) {
          db.setAutoCommit(false);
          till.pay(db, parcel);
        }
        Runnable release = () -> till.rove.emit("parcel", parcel, "released");
        if (parcel.equals("pooled")) CompletableFuture.runAsync(release, task -> new Thread(task).start()).join();
        if (!parcel.matches("pooled|unwrapped|released-after-.*")) release.run();
      });
    }
  }

  /** It has no flow. */
  private void migrate() throws SQLException {
    try (Connection db = pool.getConnection()) {
      Database.execute(db, "INSERT INTO payments VALUES ('migrated')");
      db.prepareStatement("INSERT INTO payments VALUES ('migrated-prepared')").execute();
      db.setAutoCommit(false);
      Database.execute(db, "DO $$ BEGIN ASSERT current_setting('rove.entries', true) IS NULL; END $$");
    }
  }

  /** A pool gives a connection out again with its transaction still open, and an unrelated flow commits that. */
  private void payAndLeaveOpen(String parcel) throws SQLException {
    try (Connection own = Database.at(System.getenv("DATABASE")).getConnection()) {
      Connection lent = Proxies.around(Connection.class, own,
          (method, args, proceed) -> method.getName().equals("close") ? null : proceed.call());
      own.setAutoCommit(false);
      try (Connection first = Outbox.wrap(rove, lent)) {
        Database.execute(first, "INSERT INTO payments VALUES ('" + parcel + "')");
      }
      Flow.callIn(null, () -> rove.importFlow("")).run(() -> {
        Connection next = Outbox.wrap(rove, lent);
        Database.execute(next, "SELECT 1");
        next.commit();
      });
    }
  }

  /** A query of the wrapper's own would fail here, and would hang during a COPY or another thread's query. */
  private void rollBackInTheFirstFlow() throws Exception {
    try (Connection own = Database.at(System.getenv("DATABASE")).getConnection()) {
      Connection db = Outbox.wrap(rove, own);
      assertThrows(SQLException.class, () -> Database.execute(db, "BEGIN; SELECT 1 / 0; COMMIT"));
      Flow.fork().run(() -> {
        db.getMetaData();
        Database.execute(db, "ROLLBACK");
        Database.execute(db, "SELECT 1");
      });
      Database.execute(own, "INSERT INTO payments VALUES ('plain-after-a-flow')");
    }
  }

  /** Under auto-commit, one thread's failures take no rows from another, even one that passes the wrapper by. */
  private void shareAConnection() throws Exception {
    try (Connection own = Database.at(System.getenv("DATABASE")).getConnection(); Statement plain = own.createStatement()) {
      Connection wrapped = Outbox.wrap(rove, own);
      plain.execute("CREATE TEMPORARY TABLE shared (n int CHECK (n > 0))");
      CompletableFuture<Void> failing = CompletableFuture.runAsync(() -> rove.importFlow("").run(() -> {
        for (int i = 0; i < 100; i++) {
          assertThrows(SQLException.class, () -> Database.execute(wrapped, "INSERT INTO shared VALUES (0)"));
        }
      }));
      int rows = 0;
      while (!failing.isDone() && rows < 5000) rows += plain.executeUpdate("INSERT INTO shared VALUES (1)");
      failing.join();
      assertEquals(rows, plain.executeUpdate("DELETE FROM shared"));
    }
  }

  private void pay(Connection db, String parcel) throws SQLException {
    switch (parcel) {
      case "left-open" -> payAndLeaveOpen(parcel);
      case "prepared-batch" -> payInABatch(db, parcel);
      case "added-to-a-batch", "added-as-text", "after-a-setting", "between-texts", "inserted-row" -> payInAMessage(db, parcel);
      case "isolated", "isolated-in-a-batch" -> payIsolated(db, parcel);
      case "copy-in-a-transaction" -> copy(db, parcel);
      case "prepared-early", "prepared-early-and-unwrapped" -> payEarly(parcel);
      case "copy-by-a-pooler", "lone-by-a-pooler" -> payByAPooler(parcel);
      case "copy-after-a-reset", "lone-after-a-reset" -> payAfterAReset(db, parcel);
      case "sql" -> {
        db.setAutoCommit(true);
        for (String sql : List.of("BEGIN", "INSERT INTO payments VALUES ('sql')", "COMMIT")) Database.execute(db, sql);
      }
      case "started-and-committed", "started-and-rolled-back", "started-and-switched", "stranger", "stranger-after-unwrap" ->
          payAfterAMixedTransaction(db, parcel);
      case "released-after-a-switch", "released-after-a-refused-commit", "after-a-refused-rollback" -> payInSql(db, parcel);
      case "lone-statement", "after-read-only" -> payByTrigger(db, parcel);
      case "lone-prepared", "lone-batch", "lone-call", "one-text", "result-set", "backslash", "copy", "deferred" ->
          payWithNoTicket(db, parcel);
      case "lone-in-a-pool" -> {
        db.setAutoCommit(true);
        Flow.callIn(null, () -> payByTrigger(db, parcel));
      }
      case "paid-in-a-pool" -> Flow.callIn(null, () -> payByTrigger(db, parcel));
      case "no-transaction" -> {
        db.setAutoCommit(true);
        assertThrows(SQLException.class, () -> Outbox.emit(db, "parcel", parcel, "paid"));
      }
      case "savepoint" -> {
        Savepoint before = db.setSavepoint();
        Outbox.emit(db, "parcel", parcel, "paid");
        db.rollback(before);
        Database.execute(db, "INSERT INTO payments VALUES ('savepoint')");
        db.commit();
      }
      case "unwrapped" -> {
        Outbox.emit(db, "parcel", parcel, "paid");
        db.getMetaData().getConnection().commit();
        rove.emit("parcel", parcel, "released");
      }
      case "followed", "not-followed", "exported" -> payApart(db, parcel);
      default -> {
        Outbox.emitAll(db, List.of(new Key("parcel", parcel)), "paid", Map.of("note", "é📦"));
        if (parcel.equals("rolled-back")) db.rollback();
        if (!parcel.equals("closed")) db.setAutoCommit(true);
      }
    }
  }

  private static void payInABatch(Connection db, String parcel) throws SQLException {
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO payments VALUES (?)")) {
      insert.setString(1, parcel);
      insert.addBatch();
      insert.executeBatch();
      insert.getConnection().commit();
    }
  }

  /** A consumer's own flow runs the batch and commits, and knows nothing of the parcel. */
  private void payInAMessage(Connection db, String parcel) throws SQLException {
    String insert = "INSERT INTO payments VALUES ('" + parcel + "')";
    Flow consumer = Flow.callIn(null, () -> rove.importFlow(""));
    Statement batch = parcel.equals("added-to-a-batch") ? db.prepareStatement(insert) : db.createStatement();
    db.setAutoCommit(parcel.equals("between-texts"));
    consumer.run(() -> Database.execute(db, db.getAutoCommit() ? "BEGIN" : "SET LOCAL lock_timeout = '1min'"));
    switch (parcel) {
      case "added-to-a-batch" -> ((PreparedStatement) batch).addBatch();
      case "inserted-row" -> {
        ResultSet rows = consumer.call(() -> db.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
            .executeQuery("SELECT * FROM payments"));
        rows.moveToInsertRow();
        rows.updateString("parcel", parcel);
        rows.insertRow();
      }
      case "added-as-text" -> batch.addBatch(insert);
      case "after-a-setting" -> Database.execute(db, "SET LOCAL lock_timeout = '1min'; " + insert);
      default -> Database.execute(db, insert);
    }
    consumer.run(() -> {
      batch.executeBatch();
      Database.execute(db, "COMMIT");
    });
  }

  private static void payIsolated(Connection db, String parcel) throws SQLException {
    String set = "/* till */ -- first\nSET TRANSACTION ISOLATION LEVEL REPEATABLE READ";
    try (Statement statement = db.createStatement()) {
      if (parcel.equals("isolated")) statement.execute(set);
      else statement.addBatch(set);
      statement.addBatch("INSERT INTO payments VALUES ('" + parcel + "')");
      statement.executeBatch();
    }
    db.commit();
  }

  /** SQL begins the first transaction, and something other than SQL through the wrapper ends it. */
  private void payAfterAMixedTransaction(Connection db, String parcel) throws SQLException {
    Flow.callIn(null, () -> {
      db.setAutoCommit(parcel.equals("stranger-after-unwrap"));
      Database.execute(db, "START TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      switch (parcel) {
        case "started-and-rolled-back" -> db.rollback();
        case "started-and-switched" -> db.setAutoCommit(true);
        case "stranger-after-unwrap" -> Database.execute(db.getMetaData().getConnection(), "COMMIT");
        default -> db.commit();
      }
      db.setAutoCommit(true);
      return null;
    });
    Database.execute(db, "SELECT 1");
    db.setAutoCommit(false);
    if (parcel.startsWith("stranger")) {
      Flow.callIn(null, () -> rove.importFlow("")).run(() -> payByTrigger(db, parcel));
    } else {
      Outbox.emit(db, "parcel", parcel, "paid");
      db.commit();
    }
  }

  /** Under auto-commit, no call of JDBC ends the transaction that SQL has begun. */
  private void payInSql(Connection db, String parcel) throws SQLException {
    db.setAutoCommit(true);
    Database.execute(db, "BEGIN");
    Outbox.emit(db, "parcel", parcel, "paid");
    switch (parcel) {
      case "released-after-a-switch" -> db.setAutoCommit(true);
      case "released-after-a-refused-commit" -> assertThrows(SQLException.class, db::commit);
      default -> assertThrows(SQLException.class, db::rollback);
    }
    if (parcel.startsWith("released")) rove.emit("parcel", parcel, "released");
    Database.execute(db, "COMMIT");
  }

  private void payEarly(String parcel) throws SQLException {
    early.setString(1, parcel);
    (parcel.equals("prepared-early") ? early : early.unwrap(PreparedStatement.class)).execute();
  }

  private void payByAPooler(String parcel) throws SQLException {
    try (Connection shared = Outbox.wrap(rove, Database.at(System.getenv("POOLER"))).getConnection()) {
      payWithNoTicket(shared, parcel);
    }
  }

  private static void payAfterAReset(Connection db, String parcel) throws SQLException {
    db.setAutoCommit(true);
    Database.execute(db, "DISCARD ALL");
    payWithNoTicket(db, parcel);
  }

  private static int payByTrigger(Connection db, String parcel) throws SQLException {
    try (Statement statement = db.createStatement()) {
      if (parcel.equals("lone-statement")) {
        db.setAutoCommit(true);
        assertThrows(SQLException.class, () -> statement.execute("INSERT INTO payments VALUES (1 / 0)"));
      } else if (parcel.equals("after-read-only")) {
        statement.execute("SET TRANSACTION READ ONLY");
        statement.executeQuery("SELECT 1").getStatement().getConnection().commit();
      }
      int rows = statement.executeUpdate("INSERT INTO payments VALUES ('" + parcel + "')");
      if (!db.getAutoCommit()) db.commit();
      return rows;
    }
  }

  /** The statements are closed with their connection. */
  private static void payWithNoTicket(Connection db, String parcel) throws SQLException {
    String insert = "INSERT INTO payments VALUES ('" + parcel + "')";
    db.setAutoCommit(true);
    switch (parcel) {
      case "lone-prepared" -> db.prepareStatement(insert, Statement.RETURN_GENERATED_KEYS).executeUpdate();
      case "lone-batch" -> {
        Statement batch = db.createStatement();
        batch.addBatch(insert);
        batch.executeBatch();
      }
      case "lone-call" -> {
        CallableStatement call = db.prepareCall("{? = call rove.emit('parcel', 'lone-call', 'paid')}");
        call.registerOutParameter(1, Types.VARCHAR);
        call.execute();
      }
      case "result-set" -> {
        ResultSet rows = db.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
            .executeQuery("SELECT * FROM payments");
        rows.moveToInsertRow();
        rows.updateString("parcel", parcel);
        rows.insertRow();
      }
      case "copy", "copy-by-a-pooler", "copy-after-a-reset" -> copy(db, parcel);
      case "lone-by-a-pooler", "lone-after-a-reset" -> Database.execute(db, insert);
      case "deferred" -> db.prepareStatement("INSERT INTO deferred VALUES ('deferred')").execute();
      case "backslash" -> Database.execute(db, "SELECT '\\'; " + insert);
      default -> Database.execute(db, "BEGIN; " + insert + "; COMMIT");
    }
  }

  private static void copy(Connection db, String parcel) {
    assertDoesNotThrow(() -> {
      Class<?> driver = Class.forName("org.postgresql.PGConnection");
      Object copier = driver.getMethod("getCopyAPI").invoke(db.unwrap(driver));
      copier.getClass().getMethod("copyIn", String.class, Reader.class)
          .invoke(copier, "COPY payments FROM STDIN", new StringReader(parcel));
      if (!db.getAutoCommit()) db.commit();
    });
  }

  private void payApart(Connection db, String parcel) throws SQLException {
    String token = Flow.fork().call(() -> {
      String exported = Outbox.export(db);
      Outbox.emit(db, "parcel", parcel, "paid");
      db.commit();
      return exported;
    });
    if (parcel.equals("followed")) Outbox.follow(db, new Key("parcel", parcel));
    if (parcel.equals("exported")) rove.absorb(token);
  }
}
