package rove.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * The thread that takes the ledger's items to the nodes. One link is active at a time. While there is none or it is
 * late, further nodes are dialled, and the first well one takes over. The ledger's monitor guards it.
 */
final class Sender {
  /** The time between batches. For a while after one, the thread looks by itself, which spares emitting a system call. */
  private static final long LINGER = 1;
  private static final long ATTENTION = 20;
  /** How often it looks at a node that owes something, and how often otherwise. */
  private static final long WATCH = 4;
  private static final long TICK = 250;
  /** Gives answers time to be read, in case it was this process that stood still. */
  private static final long SECOND_LOOK = 2;
  /** How long one dial has before the next node is dialled too. */
  private static final long DIAL_LEAD = 250;
  /** The pause before a node is dialled again. Each failure doubles it. */
  private static final long MIN_PAUSE = 20;
  private static final long MAX_PAUSE = 1000;
  /** How long new events stay away from the first node. Each relapse doubles that. */
  private static final long MIN_DIVERSION = 50;
  private static final long MAX_DIVERSION = 8000;
  private static final long RELAPSE = 2000;
  /** How long a link that has taken over keeps the items at least, unless it answers one. */
  private static final long TRIAL = 1000;
  /** How long the notes of ended calls wait to be stored together. */
  private static final long STORE_GAP = 1000;

  final Ledger ledger;
  final Notes notes;
  final AnswerTimes answerTimes = new AnswerTimes();

  private final Settings settings;
  private final List<Node> nodes;
  private final Thread thread = Threads.daemon("sender", this::run);
  private final AtomicBoolean asleep = new AtomicBoolean();
  private volatile boolean nudged;
  private Link active;
  private boolean greeted;
  private boolean leaving;
  private long lateSince = Time.NEVER;
  private long trialUntil;
  private long switchedAt = -Time.NEVER;
  private long diversion = MIN_DIVERSION;
  private long attentiveUntil;
  private long storeAt;

  private static final class Node {
    final URI url;
    Link link;
    long dialAt;
    long pause = MIN_PAUSE;

    Node(URI url) {
      this.url = url;
    }
  }

  Sender(Settings settings) {
    this.settings = settings;
    ledger = new Ledger(settings);
    notes = new Notes(settings.process(), this::nudge);
    nodes = settings.nodes().stream().map(Node::new).toList();
  }

  void start() {
    thread.start();
  }

  /** Says that there is something new to send. It needs no lock. */
  void nudge() {
    if (!nudged) nudged = true;
    if (asleep.get() && asleep.getAndSet(false)) wake();
  }

  void wake() {
    LockSupport.unpark(thread);
  }

  /** Hears that a link has had one of its own items answered. */
  void answered() {
    trialUntil = 0;
  }

  /** Outlives any error, since a program may go on after its heap was full. */
  private void run() {
    LockSupport.parkNanos(0); // links the class while there is memory for that
    while (true) {
      try {
        sendUntilClosed();
        return;
      } catch (Throwable e) {
        ledger.fault = e;
        LockSupport.parkNanos(TICK * 1_000_000);
      }
    }
  }

  /** Ends all links, since a fault may have left anything half changed, and sends what is not finished again. */
  private void startOver(Throwable fault) {
    for (Node node : nodes) {
      if (node.link != null) node.link.leave("the sender starts again", false);
      node.link = null;
    }
    active = null;
    ledger.mend();
    ledger.notifyAll();
    settings.errors().report(RoveException.Code.CONNECTION, "the sender starts again after " + fault);
  }

  private void sendUntilClosed() {
    List<byte[]> filterFrames = List.of();
    while (true) {
      long rest;
      Map<String, DropFilter> filters;
      synchronized (ledger) {
        if (ledger.isClosed()) return;
        Throwable fault = ledger.fault;
        if (fault != null) {
          ledger.fault = null;
          filterFrames = List.of();
          startOver(fault);
        }
        ledger.drops.queueFilters(filterFrames, ledger.queue);
        rest = step(Time.now());
        filters = active == null ? Map.of() : ledger.drops.takeFilters();
      }
      filterFrames = UnnamedDrops.encode(filters);
      asleep.set(rest > LINGER);
      if (rest <= LINGER || !nudged) LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(rest));
      Thread.interrupted(); // a container may interrupt it, and it would then never rest again
    }
  }

  /** Does what is due, and returns how long to rest. */
  private long step(long now) {
    if (nudged) {
      nudged = false;
      attentiveUntil = now + ATTENTION;
    }
    for (Node node : nodes) tend(node, now);
    storeNotes(now);
    steer(now);
    ledger.expire(ledger.queue, now);
    ledger.expire(ledger.stalled, now);
    if (active != null && active.send(now)) return 0;
    if (now < attentiveUntil) return LINGER;
    return ledger.isSettled() && (active == null || active.isIdle()) ? TICK : WATCH;
  }

  /** Takes the items back from a link that has ended, or that is late with what it was sent while it was active. */
  private void tend(Node node, long now) {
    Link link = node.link;
    if (link == null) return;
    link.watch(now);
    if (link.endedBy() == null) {
      if (link != active && link.isLate(now)) link.takeBack();
      return;
    }
    settings.errors().report(RoveException.Code.CONNECTION, "node " + node.url.getAuthority() + ": " + link.endedBy());
    node.pause = link.hasAcknowledged() ? MIN_PAUSE : Math.min(2 * node.pause, MAX_PAUSE);
    node.dialAt = now + ThreadLocalRandom.current().nextLong(node.pause / 2, node.pause);
    unlink(node);
  }

  private void unlink(Node node) {
    node.link.takeBack();
    if (node.link == active) active = null;
    node.link = null;
  }

  private void storeNotes(long now) {
    boolean due = now >= storeAt;
    ledger.queueNotes(notes.takeFrames(due));
    if (!due) return;
    storeAt = now + STORE_GAP - TICK;
    if (active != null && active.isIdle() && !ledger.isUrgent() && notes.anyOpen()) {
      ledger.queue.add(new Item(Item.Kind.PROBE, notes.probe(), 0));
    }
  }

  private void steer(long now) {
    lateSince = active != null && active.isLate(now) ? Math.min(lateSince, now) : Time.NEVER;
    Node first = nodes.get(0);
    if (active == null || now - lateSince >= SECOND_LOOK && now >= trialUntil) {
      relieve(now);
    } else if (first.link == null) {
      if (now >= first.dialAt && !ledger.isSettled()) dial(first);
    } else if (first.link != active && first.link.isWell(now) && now - switchedAt >= diversion) {
      activate(first.link, now);
    }
  }

  /** Hands the items to the first well link, or else dials the node that has waited longest for that. */
  private void relieve(long now) {
    Node next = null;
    boolean dialling = false;
    for (Node node : nodes) {
      if (node.link == null) {
        if (next == null || node.dialAt < next.dialAt) next = node;
      } else if (node.link != active && node.link.isWell(now)) {
        handOver(node.link, now);
        return;
      } else {
        dialling |= !node.link.isOpen() && now - node.link.dialledAt < DIAL_LEAD;
      }
    }
    if (next != null && now >= next.dialAt && !dialling && needsNode()) dial(next);
  }

  /** Even with nothing to send, a client may have questions to answer, or lack the secret for sealed tokens. */
  private boolean needsNode() {
    return !ledger.isSettled() || (leaving ? notes.anyOpen() : !greeted || notes.isUsed());
  }

  private void dial(Node node) {
    node.link = new Link(node.url, settings, this);
    node.link.dial();
  }

  private void handOver(Link to, long now) {
    if (active != null && active.takeBack()) {
      answerTimes.handedOver();
      trialUntil = now + TRIAL; // or else items could go to and fro between two slow nodes, and never be answered
    }
    diversion = now - switchedAt <= RELAPSE ? Math.min(2 * diversion, MAX_DIVERSION) : MIN_DIVERSION;
    activate(to, now);
  }

  private void activate(Link link, long now) {
    active = link;
    greeted = true;
    switchedAt = now;
    lateSince = Time.NEVER;
    link.activate();
  }

  /** Waits until all events and ended notes so far are accounted for, and returns whether they are. */
  boolean flush(long timeout) {
    long deadline = Time.now() + timeout;
    boolean sealed = settings.sealer().awaitsSecret(); // events may refer to notes that end when a node first answers
    return flushBy(deadline) && (!sealed || flushBy(deadline));
  }

  /** An interrupt is kept for later, since a thread that is told to stop is the likeliest to be closing the client. */
  private boolean flushBy(long deadline) {
    boolean interrupted = false;
    synchronized (ledger) {
      ledger.queueNotes(notes.takeFrames(true));
      Ledger.Flush flush = ledger.beginFlush();
      wake();
      while (!flush.isDone() && !ledger.isClosed() && Time.now() < deadline) {
        try {
          ledger.wait(Math.max(deadline - Time.now(), 1));
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
      flush.end();
      if (interrupted) Thread.currentThread().interrupt();
      return flush.isDone();
    }
  }

  /** Ends the streams for good, or else only if nothing needs them, and until something does. */
  void hangUp(boolean forGood) {
    List<CompletableFuture<Void>> closings = new ArrayList<>();
    synchronized (ledger) {
      leaving = true;
      if (!forGood && needsNode()) return;
      for (Node node : nodes) {
        if (node.link == null) continue;
        closings.add(node.link.leave("the client has left", ledger.isSettled()));
        unlink(node);
      }
      if (forGood) ledger.close();
      ledger.notifyAll();
    }
    wake();
    closings.forEach(CompletableFuture::join);
  }
}
