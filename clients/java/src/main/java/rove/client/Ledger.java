package rove.client;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * Stamps events, and puts each in the ring or accounts for its drop.
 * Its monitor guards it, the ring and the pump, and is never held over anything that can block.
 */
final class Ledger {
  private static final long COMPLAINT_GAP = 1000;
  private static final String FULL = "the buffer is full";
  /** Notices that lie so close are counted together. */
  private static final long RUN_BYTES = 4096;

  final Ring ring;
  /** That of the node last connected to. */
  volatile Frame.Hello hello = new Frame.Hello(0, 0, Map.of());
  boolean closed;

  private final Settings settings;
  private final KeyTable keys;
  private final UnnamedDrops unnamed = new UnnamedDrops();
  private final Deque<Run> runs = new ArrayDeque<>();
  /** The bytes of notices and notes that are not free, and that take nothing from the buffer. */
  private long apart;
  /** The ring's tail at the last drop that went into the filter. */
  private long unnamedTo;
  private long quietUntil;
  private long emitted;
  private long dropped;
  private long filtered;
  private long reported;
  /** Where the latest end begins, and where the ring ended with it. */
  private long endAt;
  private long endedTail = -1;

  private record Run(long end, long size) { }

  Ledger(Settings settings) {
    this.settings = settings;
    ring = new Ring(settings, ByteBuffer.wrap(Sealer.random(Integer.BYTES)).getInt());
    keys = new KeyTable(settings.process(), settings.keys());
  }

  synchronized Stats stats() {
    ring.look();
    Ring.Progress told = ring.progress;
    long allDropped = dropped + told.dropped();
    long buffered = Math.max(emitted - told.acked() - told.conflicts() - allDropped, 0);
    return new Stats(emitted, told.acked(), told.conflicts(), allDropped, buffered, told.refused(), filtered,
        settings.errors().forgotten());
  }

  /** Stamps an event and stores it, or drops it if the flaw is not null. */
  synchronized Receipt emit(Clock past, String type, String attrs, String flaw) {
    KeyTable.Place place = keys.use(past.key(), Time.now(), hello.retain(past.key().entity()));
    String cause = flaw != null ? flaw : store(stamp(place, past, type, attrs).encode());
    place.seq++; // only now, so that a full heap leaves no gap
    emitted++;
    if (cause != null) drop(place, cause);
    return new Receipt(place.source, place.seq, cause != null);
  }

  private Event stamp(KeyTable.Place place, Clock past, String type, String attrs) {
    boolean first = place.seq == 0;
    boolean resumes = first && keys.mayResume(place.key);
    Clock known = resumes && filtered > 0 && unnamed.has(place.key) ? past.unsure() : past;
    List<Entry> after = Entry.without(known.latest(), entry -> entry.source().equals(place.source));
    boolean news = first || !Entry.beyond(after, place.followed).isEmpty();
    if (news) place.followed = after;
    Clock clock = new Clock(place.key, after, news ? past.hint() : hello.node());
    return new Event(resumes ? Event.RESUMES : 0, new Entry(place.source, place.seq + 1), type, clock, attrs);
  }

  /** Returns why it could not, or null. */
  private String store(byte[] event) {
    if (closed) return "the client is closed";
    if (event.length > Event.MAX_BYTES) return "an event passes the limit of " + Event.MAX_BYTES + " bytes";
    return append(Frame.EVENTS, event) ? null : FULL;
  }

  /** Appends a record if the buffer has room. */
  private boolean append(int kind, byte[] payload) {
    return ring.append(kind, payload, settings.bufferBytes() + (apart == 0 ? 0 : countApart()));
  }

  /** Uses the room for notices. If they could use the buffer, they would take all that is freed in an overload. */
  private boolean appendApart(int kind, byte[] payload) {
    long size = Ring.OVERHEAD + payload.length;
    if (countApart() + size > settings.noticeLimit() - settings.bufferBytes()) return false;
    ring.append(kind, payload);
    boolean close = !runs.isEmpty() && runs.getLast().end / RUN_BYTES == ring.tail / RUN_BYTES;
    Run run = new Run(ring.tail, close ? runs.getLast().size + size : size);
    if (close) runs.removeLast();
    runs.add(run);
    apart += size;
    return true;
  }

  private long countApart() {
    ring.look();
    while (!runs.isEmpty() && runs.getFirst().end <= ring.progress.free()) apart -= runs.removeFirst().size;
    return apart;
  }

  /** Stores a notice in an event's place, or failing that puts its key in the filter. */
  private void drop(KeyTable.Place place, String cause) {
    dropped++;
    if (Time.now() >= quietUntil) {
      quietUntil = Time.now() + COMPLAINT_GAP;
      settings.errors().report(RoveException.Code.DROPPED, "events were dropped: " + cause);
    }
    byte[] notice = Event.notice(place.key, new Entry(place.source, place.seq)).encode();
    boolean mayHaveMonitor = notice.length <= Event.MAX_BYTES && !place.key.entity().isEmpty() && !place.key.key().isEmpty();
    // A notice costs the cluster more than its event. So once they have filled their room, an overflow gets no more.
    boolean lasts = cause.equals(FULL) && ring.progress.free() < unnamedTo;
    if (closed || !mayHaveMonitor || (!lasts && appendApart(Frame.EVENTS, notice))) return;
    unnamedTo = ring.tail;
    filtered++;
    unnamed.add(place.key);
    ring.listEntities(unnamed.entities());
  }

  /** A note that finds no room makes its readers unsure once this process has forgotten it. */
  synchronized void storeNotes(byte[] payload) {
    if (!closed && !append(Frame.NOTES, payload)) appendApart(Frame.NOTES, payload);
  }

  /** Appends the count and the filters of drops, and returns whether they had room. */
  boolean storeDrops() {
    if (dropped == reported) return true;
    if (closed || ring.used() > 2 * settings.noticeLimit()) return false;
    unnamed.report(payload -> ring.append(Frame.FILTER, payload));
    ring.listEntities(List.of());
    ring.append(Frame.DROPS, new Encoder().uint(dropped - reported).uint(dropped).text(settings.process()).bytes());
    reported = dropped;
    return true;
  }

  boolean isSettled() {
    return ring.progress.settled() >= ring.tail && dropped == reported;
  }

  /** Whether the last record is an end, and all before that are settled. */
  boolean isOver() {
    return ring.tail == endedTail && ring.progress.settled() >= endAt;
  }

  /** Says that the process may vanish now, and returns the position of that record. */
  long end() {
    if (ring.tail > endedTail) {
      endAt = ring.tail;
      ring.append(Frame.END, new byte[0]);
      endedTail = ring.tail;
    }
    return endAt;
  }

  /** Counts all that is unanswered, now and later, as dropped, unless the file has it. */
  void close() {
    if (!closed && ring.inMemory > 0) dropped += stats().buffered();
    closed = true;
    ring.close();
  }
}
