package rove.client;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;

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
      case "createStatement", "prepareStatement", "prepareCall" -> {
        mark(args);
        yield statement(method.getReturnType(), proceed.call(), first instanceof String sql ? SqlText.of(sql) : null);
      }
      case "setSavepoint" -> session.run(SqlText.WORK, proceed);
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

  /** Any statement may come to run with no ticket, as under auto-commit, and one that is kept for later in any flow. */
  private static void mark(List<Object> args) {
    if (!args.isEmpty() && args.get(0) instanceof String sql) args.set(0, SqlText.marked(sql));
  }

  private Object statement(Class<?> type, Object base, SqlText prepared) {
    List<String> batch = new ArrayList<>();
    return Proxies.around(type, base, (method, args, proceed) -> {
      String name = method.getName();
      String sql = !args.isEmpty() && args.get(0) instanceof String text ? text : null;
      if (name.equals("addBatch") || name.startsWith("execute") && session.mayHaveAPast()) mark(args);
      if (name.equals("addBatch") && sql != null) batch.add(sql);
      if (name.equals("clearBatch")) batch.clear();
      if (!name.startsWith("execute")) return name.equals("getConnection") ? connection : proceed.call();
      if (sql != null || prepared != null) return session.run(sql == null ? prepared : SqlText.of(sql), proceed);
      SqlText all = SqlText.of(String.join("\n;", batch));
      batch.clear();
      return session.run(all, proceed);
    });
  }
}
