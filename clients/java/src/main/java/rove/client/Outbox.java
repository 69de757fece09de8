package rove.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.sql.DataSource;

/**
 * Writes events inside PostgreSQL transactions, so that they exist exactly if those commit. {@code rove outbox relay}
 * takes them to the cluster. The connections must come from {@code wrap}, and may be wrapped again by a framework.
 */
public final class Outbox {
  private Outbox() {}

  /** Wraps a pool. The flows that use a transaction follow its events once it commits, also those of triggers. */
  public static DataSource wrap(Rove rove, DataSource pool) {
    return Proxies.around(DataSource.class, pool, (method, args, proceed) -> {
      Object result = proceed.call();
      return result instanceof Connection connection ? wrap(rove, connection) : result;
    });
  }

  /** Wraps one connection, which must have no open transaction. */
  public static Connection wrap(Rove rove, Connection connection) {
    return new JdbcWrapper(connection, new Session(rove.tokens, connection)).connection;
  }

  /** Writes an event that has no attributes. */
  public static void emit(Connection db, String entity, String key, String type) throws SQLException {
    emit(db, entity, key, type, null);
  }

  /**
   * Writes an event that follows the key's events in the current flow, and all that this database has for the key. It
   * locks the key until the transaction ends, so like an UPDATE it may wait or fail. It fails under auto-commit.
   */
  public static void emit(Connection db, String entity, String key, String type, Map<String, ?> attrs)
      throws SQLException {
    sessionOf(db).emit(List.of(new Key(entity, key)), type, Json.ofAttrs(attrs));
  }

  /** Writes an event for each of several keys, with attributes that name them all. The given attributes win. */
  public static void emitAll(Connection db, Collection<Key> keys, String type, Map<String, ?> attrs) throws SQLException {
    Set<Key> distinct = new LinkedHashSet<>(keys);
    sessionOf(db).emit(distinct, type, Json.of(Json.naming(distinct, attrs)));
  }

  /**
   * Makes the current flow follow the events that transactions have committed for the keys. Call it after reading their
   * rows, if what was read leads to an event outside a transaction, or to an answer.
   */
  public static void follow(Connection db, Key... keys) throws SQLException {
    sessionOf(db).follow(new LinkedHashSet<>(List.of(keys)));
  }

  /** {@link Rove#export} with this transaction's events, also its later ones. Store the text only in the same transaction. */
  public static String export(Connection db) throws SQLException {
    return sessionOf(db).export();
  }

  private static Session sessionOf(Connection db) throws SQLException {
    if (!db.isWrapperFor(Session.class)) throw new SQLException("rove: the connection is not from Outbox.wrap");
    return db.unwrap(Session.class);
  }
}
