package rove.client;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Shows a {@link Session} where a connection's transactions begin and end. Every call stays the driver's own. */
final class JdbcWrapper {
  final Connection connection;

  private final Session session;

  JdbcWrapper(Connection base, Session session) {
    this.session = session;
    connection = Proxies.around(Connection.class, base, this::onConnection);
  }

  private Object onConnection(Method method, List<Object> args, Flow.Work<Object, Exception> proceed) throws Exception {
    Object first = args.isEmpty() ? null : args.get(0);
    return switch (method.getName()) {
      case "createStatement", "prepareStatement", "prepareCall" ->
          statement(method.getReturnType(), proceed.call(), first instanceof String sql ? sql : null);
      case "setSavepoint" -> session.run("SAVEPOINT", Set.of(), proceed);
      case "commit" -> session.commit(proceed);
      case "setAutoCommit" -> (Boolean) first ? session.commit(proceed) : proceed.call();
      case "rollback" -> first == null ? session.rollBack(proceed) : proceed.call();
      case "close", "abort" -> session.abandon(proceed);
      case "isWrapperFor" -> first == Session.class || (Boolean) proceed.call();
      case "getMetaData" -> session.expose(proceed);
      case "unwrap" -> unwrap(first, proceed);
      default -> proceed.call();
    };
  }

  private Object unwrap(Object type, Flow.Work<Object, Exception> proceed) throws Exception {
    if (type == Session.class) return session;
    return type == Connection.class ? connection : session.expose(proceed);
  }

  private Object statement(Class<?> type, Object base, String prepared) {
    Batch batch = new Batch();
    return Proxies.around(type, base, (method, args, proceed) -> {
      String name = method.getName();
      String given = !args.isEmpty() && args.get(0) instanceof String sql ? sql : null;
      Object result = switch (name) {
        case "getConnection" -> connection;
        case "addBatch" -> batch.add(given, proceed);
        case "clearBatch" -> batch.clear(proceed);
        case "executeBatch", "executeLargeBatch" -> batch.run(prepared, proceed);
        default -> name.startsWith("execute") ? session.run(given != null ? given : orEmpty(prepared), Set.of(), proceed)
            : proceed.call();
      };
      return result instanceof ResultSet rows ? watched(rows, (Statement) base) : result;
    });
  }

  /** A flow that changes a row through its result set uses the transaction too. */
  private ResultSet watched(ResultSet rows, Statement of) throws SQLException {
    if (of.getResultSetConcurrency() != ResultSet.CONCUR_UPDATABLE) return rows;
    return Proxies.around(ResultSet.class, rows, (method, args, proceed) -> switch (method.getName()) {
      case "insertRow", "updateRow", "deleteRow" -> session.run("", Set.of(), proceed);
      default -> proceed.call();
    });
  }

  private static String orEmpty(String sql) {
    return sql == null ? "" : sql;
  }

  /** The flows that have added to a statement's batch. They use the transaction in which it runs, which may be a later one. */
  private final class Batch {
    private final Set<Flow> flows = new HashSet<>();
    private final List<String> texts = new ArrayList<>();

    Object add(String sql, Flow.Work<Object, Exception> add) throws Exception {
      Object result = add.call();
      flows.add(Flow.current());
      if (sql != null) texts.add(sql);
      return result;
    }

    Object clear(Flow.Work<Object, Exception> clear) throws Exception {
      flows.clear();
      texts.clear();
      return clear.call();
    }

    Object run(String prepared, Flow.Work<Object, Exception> execute) throws Exception {
      // The driver forgets a batch once it runs, and keeps it if the entry fails before that.
      return session.run(prepared != null ? prepared : String.join("\n;", texts), new HashSet<>(flows), () -> clear(execute));
    }
  }
}
