package rove.client;

import java.lang.reflect.Method;
import java.sql.Connection;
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
      case "createStatement", "prepareStatement", "prepareCall" ->
          statement(method.getReturnType(), proceed.call(), first instanceof String sql ? sql : null);
      case "setSavepoint" -> session.run(null, proceed);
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
    return Proxies.around(type, base, (method, args, proceed) -> {
      String name = method.getName();
      if (!name.startsWith("execute")) return name.equals("getConnection") ? connection : proceed.call();
      return session.run(!args.isEmpty() && args.get(0) instanceof String sql ? sql : prepared, proceed);
    });
  }
}
