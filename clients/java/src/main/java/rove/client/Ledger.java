package rove.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * Stamps events, and accounts for each until it is acknowledged or the cluster knows of its drop. It does no I/O.
 * Its monitor guards it, the sender and the links, and is never held over anything that can block.
 */
final class Ledger {
  /** Stalled events leave one of so many parts of the buffer to the keys that are being acknowledged. */
  private static final int RESERVED_SHARE = 8;
  /** Bounds the notes that wait to be stored. Any further one makes its readers unsure once it has left memory. */
  private static final int MAX_UNSTORED_BYTES = 16 << 20;
  private static final long COMPLAINT_GAP = 1000;
  private static final String FULL = "the buffer is full";

  /** Items to send, oldest first. */
  Deque<Item> queue = new ArrayDeque<>();
  /** The same for items that a node has asked for again. */
  Deque<Item> stalled = new ArrayDeque<>();
  final Stall stall = new Stall();
  final Drops drops;
  /** What has cut a change short, such as a full heap. The sender then mends the ledger. */
  volatile Throwable fault;

  private final Settings settings;
  private final KeyTable keys;
  private final List<Flush> flushes = new ArrayList<>();
  /** The cost of the unfinished items, by the ordinal of their kind. */
  private final long[] bytes = new long[Item.Kind.values().length];
  private final OpenItems open = new OpenItems();
  private volatile Frame.Hello hello = new Frame.Hello(0, 0, Map.of());
  private boolean closed;
  private long order;
  private long quietUntil;
  private long emitted;
  private long acked;
  private long conflicts;
  private long refused;

  /** A wait for the items up to some order, of which so many are unfinished, and then for the report of their drops. */
  final class Flush {
    private final long upTo = order;
    private long left = open.size();
    private Drops.Tally owed;

    boolean isDone() {
      if (left > 0) return false;
      if (owed == null) owed = drops.tally();
      return drops.hasReported(owed);
    }

    void end() {
      flushes.remove(this);
    }
  }

  Ledger(Settings settings) {
    this.settings = settings;
    keys = new KeyTable(settings.process(), settings.keys());
    drops = new Drops(settings.process());
  }

  synchronized Stats stats() {
    Drops.Tally tally = drops.tally();
    return new Stats(emitted, acked, conflicts, tally.dropped(), emitted - acked - conflicts - tally.dropped(), refused,
        tally.filtered(), settings.errors().forgotten());
  }

  /** Notes the node that new events go to. */
  void greet(Frame.Hello greeting) {
    hello = greeting;
  }

  long node() {
    return hello.node();
  }

  /** Stamps an event and queues it, or drops it if the flaw is not null. */
  synchronized Receipt emit(Clock past, String type, String attrs, String flaw) {
    try {
      return submit(past, type, attrs, flaw);
    } catch (VirtualMachineError e) {
      fault = e;
      throw e;
    }
  }

  private Receipt submit(Clock past, String type, String attrs, String flaw) {
    long now = Time.now();
    KeyTable.Place place = keys.hold(past.key(), now, hello.retain(past.key().entity()));
    Item item = new Item(Item.Kind.EVENT, stamp(place, past, type, attrs).encode(), ++order);
    item.place = place;
    item.seq = place.seq;
    item.type = type;
    item.expiry = now + settings.giveUp();
    emitted++;
    open.add(item);
    String cause = flaw != null ? flaw : obstacleTo(item);
    if (cause == null) {
      enqueue(item);
    } else {
      drop(item, cause, now);
    }
    return new Receipt(place.source, item.seq, cause != null);
  }

  private Event stamp(KeyTable.Place place, Clock past, String type, String attrs) {
    boolean first = ++place.seq == 1;
    boolean resumes = first && keys.mayResume(place.key);
    Clock known = resumes && drops.isUnnamed(place.key) ? past.unsure() : past;
    List<Entry> after = Entry.without(known.latest(), entry -> entry.source().equals(place.source));
    boolean news = first || !Entry.beyond(after, place.followed).isEmpty();
    if (news) place.followed = after;
    Clock clock = new Clock(place.key, after, news ? past.hint() : node());
    return new Event(resumes ? Event.RESUMES : 0, new Entry(place.source, place.seq), type, clock, attrs);
  }

  private String obstacleTo(Item event) {
    if (closed) return "the client is closed";
    if (event.data.length > Event.MAX_BYTES) return "an event passes the limit of " + Event.MAX_BYTES + " bytes";
    return fits(event, settings.bufferBytes()) ? null : FULL;
  }

  private boolean fits(Item item, long limit) {
    return bytes[item.kind.ordinal()] + item.cost() <= limit;
  }

  private void enqueue(Item item) {
    bytes[item.kind.ordinal()] += item.cost();
    queue.add(item);
  }

  private void free(Item item) {
    bytes[item.kind.ordinal()] -= item.cost();
  }

  void queueNotes(List<byte[]> payloads) {
    for (byte[] payload : payloads) {
      Item item = new Item(Item.Kind.NOTES, payload, ++order);
      if (closed || !fits(item, MAX_UNSTORED_BYTES)) continue;
      open.add(item);
      enqueue(item);
    }
  }

  /** Replaces an event with a notice, or failing that with an entry in the filter. */
  private void drop(Item event, String cause, long now) {
    drops.count(1);
    if (cause != null && now >= quietUntil) {
      quietUntil = now + COMPLAINT_GAP;
      settings.errors().report(RoveException.Code.DROPPED, "events were dropped: " + cause);
    }
    byte[] data = Event.notice(event.place.key, new Entry(event.place.source, event.seq)).encode();
    Item notice = new Item(Item.Kind.NOTICE, data, event.order);
    notice.place = event.place;
    if (closed || data.length > Event.MAX_BYTES) { // no monitor can have such a name
      finish(event, now);
    } else if (fits(notice, settings.dropBytes())) {
      open.remove(event);
      open.add(notice);
      enqueue(notice);
    } else {
      drops.filter(event.place.key);
      finish(event, now);
    }
  }

  private void finish(Item item, long now) {
    open.remove(item);
    if (item.place != null) keys.release(item.place, now);
    for (Flush flush : flushes) {
      if (item.order <= flush.upTo) flush.left--;
    }
  }

  /** Drops the events at the head of a queue that are too old to send. */
  void expire(Deque<Item> items, long now) {
    while (!items.isEmpty() && now > items.peek().expiry) {
      Item event = items.remove();
      free(event);
      drop(event, "no node acknowledged them in time", now);
    }
  }

  /** Drops stalled events to keep a part of the buffer free for other keys. */
  void shed(long now) {
    long most = settings.bufferBytes() - settings.bufferBytes() / RESERVED_SHARE;
    for (int left = stalled.size(); left > 0 && bytes[Item.Kind.EVENT.ordinal()] > most; left--) {
      Item item = stalled.remove();
      if (item.kind == Item.Kind.EVENT) {
        free(item);
        drop(item, FULL, now);
      } else {
        stalled.add(item);
      }
    }
  }

  /** Takes a node's answer, and returns whether that was the item's last. */
  boolean settle(Item item, Frame.Answer answer, long now) {
    boolean taken = answer.result() == Frame.Result.ACKED;
    boolean report = item.kind == Item.Kind.COUNT || item.kind == Item.Kind.FILTER;
    if (answer.result() == Frame.Result.RETRY || report && !taken) {
      item.stalled = true;
      stalled.add(item);
      return false;
    }
    if (report) {
      drops.acknowledge(item);
    } else if (item.kind == Item.Kind.EVENT && !taken) {
      reject(item, answer, now);
    } else if (item.kind != Item.Kind.PROBE) {
      if (item.kind == Item.Kind.EVENT) acked++;
      // A refused notice's entity has no rules now, but its key may have a monitor or get one.
      if (item.kind == Item.Kind.NOTICE && !taken) drops.filter(item.place.key);
      free(item);
      finish(item, now);
    }
    return true;
  }

  private void reject(Item event, Frame.Answer answer, long now) {
    boolean conflict = answer.result() == Frame.Result.CONFLICT;
    settings.errors().report(RoveException.Code.REFUSED,
        String.format("the node refused an event: \"%.100s\" of \"%.100s\" \"%.100s\": %s", event.type,
            event.place.key.entity(), event.place.key.key(),
            conflict ? "its identity was used with other content" : answer.cause()));
    free(event);
    if (conflict) {
      conflicts++;
      finish(event, now);
    } else {
      refused++;
      drop(event, null, now);
    }
  }

  /** Whether anything waits for answers: a flush, further items or a buffer that is filling. */
  boolean isUrgent() {
    return !flushes.isEmpty() || !queue.isEmpty() || !stalled.isEmpty()
        || bytes[Item.Kind.EVENT.ordinal()] > settings.bufferBytes() / RESERVED_SHARE;
  }

  /** Whether the cluster has all that it should be told. */
  boolean isSettled() {
    return open.isEmpty() && drops.hasReported(drops.tally());
  }

  /** Queues all that is not finished afresh. No link may hold any item. */
  void mend() {
    queue = new ArrayDeque<>();
    stalled = new ArrayDeque<>();
    Arrays.fill(bytes, 0);
    for (Flush flush : flushes) flush.left = 0;
    for (Item item : open.list()) {
      item.stalled = false;
      enqueue(item);
      for (Flush flush : flushes) {
        if (item.order <= flush.upTo) flush.left++;
      }
    }
    drops.reportAgain();
  }

  Flush beginFlush() {
    Flush flush = new Flush();
    flushes.add(flush);
    return flush;
  }

  boolean isClosed() {
    return closed;
  }

  /** Counts all that is unanswered, now and later, as dropped. */
  void close() {
    closed = true;
    queue.clear();
    stalled.clear();
    drops.count(stats().buffered());
  }
}
