package rove.client;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Runs each task in the flow that handed it in. A fork would have to be joined, and nothing shows when a program takes
 * the result of a {@link java.util.concurrent.CompletableFuture}.
 */
final class FlowExecutor extends AbstractExecutorService {
  private final ExecutorService base;

  FlowExecutor(ExecutorService base) {
    this.base = base;
  }

  static Runnable inCurrentFlow(Runnable task) {
    Objects.requireNonNull(task);
    Flow flow = Flow.current();
    boolean borrowed = flow != null && flow.isBorrowed();
    return () -> {
      Flow.Scope scope = Flow.switchTo(flow, borrowed);
      try (scope) {
        task.run();
      }
    };
  }

  @Override
  public void execute(Runnable task) {
    base.execute(inCurrentFlow(task));
  }

  @Override
  public void shutdown() {
    base.shutdown();
  }

  @Override
  public List<Runnable> shutdownNow() {
    return base.shutdownNow();
  }

  @Override
  public boolean isShutdown() {
    return base.isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return base.isTerminated();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return base.awaitTermination(timeout, unit);
  }
}
