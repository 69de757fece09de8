package rove.client;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Reports errors on a thread of its own, so that a hook can neither hold the client up nor throw into it. */
final class Errors {
  private static final int MAX_WAITING = 256;
  private static final long LOG_GAP = 60_000;

  private final Consumer<RoveException> hook;
  private final AtomicLong forgotten = new AtomicLong();
  private final Map<RoveException.Code, Long> quietUntil = new EnumMap<>(RoveException.Code.class);
  private final Executor thread = new ThreadPoolExecutor(0, 1, 5, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MAX_WAITING),
      work -> Threads.daemon("errors", work), new ThreadPoolExecutor.DiscardPolicy());

  /** With no hook, it logs each kind of error at most once a minute. */
  Errors(Consumer<RoveException> hook) {
    this.hook = hook;
  }

  void report(RoveException.Code code, String message) {
    thread.execute(() -> {
      RoveException error = new RoveException(code, message);
      if (hook != null) {
        hook.accept(error);
      } else if (Time.now() >= quietUntil.getOrDefault(code, 0L)) {
        quietUntil.put(code, Time.now() + LOG_GAP);
        System.getLogger("rove.client").log(System.Logger.Level.WARNING, error.getMessage());
      }
    });
  }

  /** Reports before it returns, and not to the log, which an exiting process may have shut down. */
  void reportAtExit(RoveException error) {
    if (hook != null) {
      hook.accept(error);
    } else {
      System.err.println(error.getMessage());
    }
  }

  void forgot(String cause) {
    forgotten.incrementAndGet();
    report(RoveException.Code.FORGOTTEN, "causal context was lost: " + cause);
  }

  long forgotten() {
    return forgotten.get();
  }
}
