package rove.client;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Wraps interfaces with many methods, of which few matter. */
final class Proxies {
  private Proxies() {}

  /** Stands around each call. {@code proceed} throws the target's own exceptions. */
  interface Advice {
    Object call(Method method, List<Object> args, Flow.Work<Object, Exception> proceed) throws Exception;
  }

  static <T> T around(Class<T> type, Object target, Advice advice) {
    Objects.requireNonNull(target);
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, args) -> {
      if (method.getDeclaringClass() == Object.class) {
        return method.getName().equals("equals") ? proxy == args[0] : invoke(target, method, args);
      }
      return advice.call(method, args == null ? List.of() : Arrays.asList(args), () -> invoke(target, method, args));
    }));
  }

  private static Object invoke(Object target, Method method, Object[] args) throws Exception {
    try {
      if (!method.canAccess(target)) method.setAccessible(true); // a program's own interface need not be public
      return method.invoke(target, args);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) throw error;
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }
}
