package rove.client;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs a client's pump in a thread of its own, and waits for it. */
final class Sender {
  /** How long the first record of a batch waits for others. */
  private static final long LINGER_NANOS = 1_000_000;
  /** How long a process whose events are delivered waits for its end, and for its neighbours' rings. */
  private static final long FAREWELL = 2000;

  final Ledger ledger;
  final Notes notes;

  private final Settings settings;
  private final Pump pump;
  private final Thread thread = Threads.daemon("pump", this::run);
  /** A new record must wake the thread. */
  private volatile boolean listening;
  private volatile boolean nudged;
  /** The file whose socket has a thread. */
  private RingFile served;

  Sender(Settings settings) {
    this.settings = settings;
    ledger = new Ledger(settings);
    notes = new Notes(settings.process(), ledger::storeNotes, this::nudge);
    pump = new Pump(settings, ledger, notes, () -> LockSupport.unpark(thread));
  }

  void start() {
    serveFile();
    thread.start();
  }

  private void serveFile() {
    RingFile file = ledger.ring.file;
    if (file != null && file != served) Threads.daemon("listener", () -> file.listen(pump::accept)).start();
    served = file;
  }

  /** Follows a change of the ring or the notes. It needs no lock. */
  void nudge() {
    if (!listening) return;
    listening = false;
    nudged = true;
    LockSupport.unpark(thread);
  }

  /** Outlives any error, since a program may go on after its heap was full. */
  private void run() {
    LockSupport.parkNanos(0); // links the class while there is memory for that
    Throwable fault = null;
    while (true) {
      try {
        if (!step(fault)) return;
        fault = null;
      } catch (Throwable e) {
        fault = e;
        LockSupport.parkNanos(Pump.TICK * 1_000_000);
      }
    }
  }

  /** Takes one step and the rest after it, unless the client is closed. A fault may have left any line half changed. */
  private boolean step(Throwable fault) {
    long until;
    pump.search();
    synchronized (ledger) {
      if (ledger.closed) return false;
      if (fault != null) {
        pump.hangUpAll();
        settings.errors().report(RoveException.Code.CONNECTION, "the pump starts again after " + fault);
      }
      listening = true; // first, since a note may begin meanwhile
      until = pump.step(Time.now());
      serveFile();
      if (pump.willLook()) listening = false;
    }
    LockSupport.parkNanos(Math.min(until - Time.now(), Integer.MAX_VALUE) * 1_000_000);
    Thread.interrupted(); // a container may interrupt it, and it would then never rest again
    if (nudged) LockSupport.parkNanos(LINGER_NANOS);
    nudged = false;
    return true;
  }

  /** Waits until all events and ended notes so far are accounted for, and returns whether they are. */
  boolean flush(long timeout) {
    return deliver(Time.now() + timeout, () -> ledger.ring.tail, false);
  }

  /** Flushes for a process that may vanish next. With leave to hand over, it waits for nothing that a drainer will deliver. */
  boolean leave(long timeout, boolean handOver) {
    long deadline = Time.now() + timeout;
    if (!deliver(deadline, ledger::end, handOver)) return false;
    synchronized (ledger) {
      long farewell = Math.min(deadline, Time.now() + FAREWELL);
      if (ledger.closed || handOver && pump.isDrained()) {
        await(pump::isThroughAdopting, farewell);
        return true;
      }
      pump.orphans.searchNow();
      await(pump::isThrough, farewell);
      boolean heard = ledger.isSettled() || ledger.hello.node() == 0;
      if (ledger.ring.file != null && ledger.isOver() && heard) RingFile.remove(ledger.ring.file.stem);
    }
    return true;
  }

  private boolean deliver(long deadline, LongSupplier findTarget, boolean handOver) {
    synchronized (ledger) {
      if (ledger.closed) return ledger.stats().buffered() == 0;
      boolean sealed = settings.sealer().awaitsSecret() && notes.anyOpen(); // events may refer to notes that the secret ends
      if (!await(() -> (!sealed || pump.informed) && ledger.storeDrops(), deadline)) return false;
      long target = findTarget.getAsLong();
      pump.want = ledger.ring.tail;
      return await(() -> ledger.ring.progress.settled() >= target || handOver && pump.isDrained(), deadline);
    }
  }

  /** An interrupt is kept for later, since a thread that is told to stop is the likeliest to be closing the client. */
  private boolean await(BooleanSupplier done, long deadline) {
    boolean interrupted = false;
    LockSupport.unpark(thread);
    while (!ledger.closed && !done.getAsBoolean() && Time.now() < deadline) {
      try {
        ledger.wait(Math.max(deadline - Time.now(), 1));
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) Thread.currentThread().interrupt();
    return done.getAsBoolean();
  }

  void stop() {
    synchronized (ledger) {
      pump.hangUpAll();
      ledger.close();
      ledger.notifyAll();
    }
    LockSupport.unpark(thread);
  }
}
