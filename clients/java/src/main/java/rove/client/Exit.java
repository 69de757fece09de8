package rove.client;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Sees to what a client still has when the JVM shuts down. Shutdown hooks run at the same time and the JVM halts when
 * the last one ends, so from then on whoever gives the client more must wait for its delivery, unless a drainer reads the ring.
 */
final class Exit {
  private static final long PATIENCE = 10_000;
  /** How long open calls get to end by themselves, which spares their readers doubt. */
  private static final long GRACE = 2000;
  private static final long POLL_NANOS = 10_000_000;

  private final Sender sender;
  private final Errors errors;
  private final Thread hook = Threads.daemon("exit", this::leave);
  private final AtomicBoolean gaveUp = new AtomicBoolean();
  private volatile boolean exiting;

  Exit(Sender sender, Errors errors) {
    this.sender = sender;
    this.errors = errors;
  }

  void register() {
    try {
      Runtime.getRuntime().addShutdownHook(hook);
    } catch (IllegalStateException e) {
      exiting = true;
    }
  }

  void cancel() {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException e) {
      gaveUp.set(true); // the hook has begun, and whoever closed the client is told of any loss
    }
  }

  private void leave() {
    long deadline = Time.now() + GRACE;
    while (sender.notes.anyGoingOn() && Time.now() < deadline) LockSupport.parkNanos(POLL_NANOS);
    exiting = true;
    sender.notes.endAll();
    deliver();
  }

  /** Does nothing unless the JVM is shutting down. The caller must hold no flow's lock. */
  void deliver() {
    if (!exiting || gaveUp.get()) return;
    if (!sender.leave(PATIENCE, true) && !gaveUp.getAndSet(true)) {
      errors.reportAtExit(new RoveException(RoveException.Code.DROPPED,
          "the process ends before a node has taken all that it had, with " + sender.ledger.stats().buffered() + " events"));
    }
  }
}
