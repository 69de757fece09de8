package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ProtocolException;
import java.net.URI;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sends the ledger's items over one stream, and knows how well its node answers. The ledger's monitor guards it. */
final class Link implements NodeStream.Listener {
  /** How long an item that a node has asked for again waits. */
  private static final long RETRY_GAP = 250;
  /** A node that acknowledges nothing for so long is late, however much it was sent. */
  private static final long STALL = 1000;
  /** The longest wait for a hello or for an answer. Nodes answer within 4 s of reading an item. */
  private static final long ANSWER_LIMIT = 5000;
  /** Bounds how long emitting can be kept from the ledger. */
  private static final int ITEMS_AT_ONCE = 256;
  private static final int BATCH_BYTES = 128 << 10;
  /** Stalled items may fill one of so many parts of the window, so that other keys still have room. */
  private static final int STALLED_SHARE = 4;
  /** A link with more in flight is late through its own queue, which no other node should get too. */
  private static final int MAX_REPEATS = 2048;
  /** A new client may hand over fewer, so that its first burst is not doubled. */
  private static final int FIRST_REPEATS = 8;
  private static final int HISTORY_SHARE = 8;
  /** A node may gather its answers while fewer items are unanswered. A well one then adds at most so long to each. */
  private static final int DEFERRABLE_ITEMS = 32;
  private static final long GATHERING = 200;

  final long dialledAt = Time.now();

  private final Settings settings;
  private final Ledger ledger;
  private final Notes notes;
  private final Sender sender;
  private final NodeStream stream;
  /** The unanswered items by number, oldest first. Null holds the place of one that was taken back. */
  private final Map<Long, Item> sent = new LinkedHashMap<>();
  /** The numbers of those that the node was told to answer at once. */
  private final Set<Long> awaited = new HashSet<>();
  private volatile Frame.Hello hello;
  private volatile Set<String> deciding = Set.of();
  private String endedBy;
  private long next;
  /** One past the highest number that was answered or taken back. */
  private long front;
  private long timed = -1;
  private int stalledInFlight;
  private boolean claimed;
  private boolean deferrable;
  private boolean acknowledged;
  /** The node has acknowledged something since the last batch. */
  private boolean heard;
  /** It has answered nothing since its items were taken back. */
  private boolean silent;
  /** Since when it has had work and acknowledged none of it, and since when it has only asked for retries. */
  private long owingSince = Time.NEVER;
  private long refusingSince = Time.NEVER;
  /** It has said that it is overloaded, or was allowed to defer its answers, and is not late until then. */
  private long excusedUntil;
  private long head = -1;
  private long headSince;

  Link(URI url, Settings settings, Sender sender) {
    this.settings = settings;
    this.sender = sender;
    ledger = sender.ledger;
    notes = sender.notes;
    stream = new NodeStream(url, settings, this);
  }

  void dial() {
    stream.dial();
  }

  boolean isOpen() {
    return hello != null && endedBy == null;
  }

  /** Why the link has ended, or null. */
  String endedBy() {
    return endedBy;
  }

  boolean hasAcknowledged() {
    return acknowledged;
  }

  boolean isIdle() {
    return isOpen() && sent.isEmpty();
  }

  /** Makes this the link that new items and questions go to. */
  void activate() {
    claimed = false;
    ledger.greet(hello);
  }

  /** Whether it is fit to take another link's items. */
  boolean isWell(long now) {
    return isOpen() && !silent && !isLate(now);
  }

  /** Whether another node would probably do better. */
  boolean isLate(long now) {
    if (now - Math.max(owingSince, excusedUntil) >= STALL || now - refusingSince >= RETRY_GAP) return true;
    // An item that a later one has overtaken does not count, since only its key is slow.
    long since = owedSince(front) + (deferrable ? GATHERING : 0);
    for (long number : awaited) {
      if (number >= front) since = Math.min(since, owedSince(number));
    }
    return now - since > sender.answerTimes.limit()
        && sent.size() <= Math.min(FIRST_REPEATS + ledger.stats().acked() / HISTORY_SHARE, MAX_REPEATS);
  }

  private long owedSince(long number) {
    Item item = sent.get(number);
    return item == null ? Time.NEVER : Math.max(item.sentAt, excusedUntil);
  }

  /** Ends the link if even a new stream to the same URL would do better. */
  void watch(long now) {
    long oldest = sent.isEmpty() ? -1 : sent.keySet().iterator().next();
    if (oldest != head || oldest < 0) headSince = now;
    head = oldest;
    if (hello == null && now - dialledAt >= ANSWER_LIMIT) {
      leave("it did not answer in time", false);
    } else if (now - Math.max(Math.min(headSince, owingSince), excusedUntil) >= ANSWER_LIMIT) {
      leave("it has stopped acknowledging events", true);
    }
  }

  /** Returns the unanswered items to the front of the ledger's queues, and says whether there were any. */
  boolean takeBack() {
    List<Item> items = sent.values().stream().filter(Objects::nonNull).toList();
    for (int i = items.size() - 1; i >= 0; i--) {
      Item item = items.get(i);
      (item.stalled ? ledger.stalled : ledger.queue).addFirst(item);
    }
    sent.replaceAll((number, item) -> null);
    awaited.clear();
    silent = !sent.isEmpty();
    front = next;
    timed = -1;
    stalledInFlight = 0;
    owingSince = Time.NEVER;
    refusingSince = Time.NEVER;
    return !items.isEmpty();
  }

  /** A node that gets no farewell counts the stream as one that may have lost events. */
  CompletableFuture<Void> leave(String cause, boolean farewell) {
    boolean wasOpen = isOpen();
    end(cause);
    if (farewell && wasOpen) return stream.leave();
    stream.close();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void end(String cause) {
    synchronized (ledger) {
      if (endedBy == null) endedBy = cause;
    }
    sender.wake();
  }

  /** Sends one batch, and returns whether there is more that the window has room for. */
  boolean send(long now) {
    // A count that waits in a frozen node's socket would be counted twice once it is resent.
    if (heard || sent.isEmpty() && ledger.queue.isEmpty()) ledger.drops.queueCount(ledger.queue);
    if (ledger.stall.takeProof() && ledger.queue.size() <= ITEMS_AT_ONCE) ledger.shed(now);
    heard = false;
    Batch batch = new Batch();
    if (!claimed && notes.isUsed()) {
      claimed = true;
      batch.add(new Frame(Frame.WRITER, settings.process().getBytes(UTF_8)));
    }
    long first = next;
    Deque<Item> source = source(now);
    while (source != null && next - first < ITEMS_AT_ONCE && batch.length() < BATCH_BYTES) {
      add(source.remove(), batch, now);
      source = source(now);
    }
    tellPatience(batch, next > first, now);
    if (batch.length() > 0) stream.send(batch.bytes());
    return source != null;
  }

  /** The queue that the next item comes from, or null. */
  private Deque<Item> source(long now) {
    if (sent.size() >= settings.window()) return null;
    ledger.expire(ledger.stalled, now);
    ledger.expire(ledger.queue, now);
    Item again = ledger.stalled.peek();
    if (again != null && now - again.sentAt >= RETRY_GAP && STALLED_SHARE * stalledInFlight < settings.window()) {
      return ledger.stalled;
    }
    return ledger.queue.isEmpty() ? null : ledger.queue;
  }

  private void add(Item item, Batch batch, long now) {
    // Only a prompt answer shows that no second node is needed.
    boolean prompt = item.kind == Item.Kind.EVENT && settings.nodes().size() > 1 && sent.size() < DEFERRABLE_ITEMS
        && (deciding.contains(item.type) || deciding.contains("*"));
    if (prompt) awaited.add(next);
    if (timed < 0 && (prompt || !deferrable)) timed = next;
    if (item.stalled) stalledInFlight++;
    if (item.kind == Item.Kind.EVENT) { // a later repeat might start a new monitor, and get a second verdict
      item.expiry = Math.min(item.expiry, now + hello.retain(item.place.key.entity()) / 2);
    }
    item.sentAt = now;
    owingSince = Math.min(owingSince, now);
    sent.put(next++, item);
    batch.add(item, prompt);
  }

  /** Lets the cluster batch commits and answers while nothing waits for them. That is not worth a write of its own. */
  private void tellPatience(Batch batch, boolean writing, long now) {
    boolean patient = !ledger.isUrgent() && sent.size() < Math.min(DEFERRABLE_ITEMS, settings.window() / 4);
    if (patient == deferrable || patient && !writing) return;
    deferrable = patient;
    if (patient && !awaited.contains(timed)) timed = -1;
    if (!patient) excusedUntil = Math.max(excusedUntil, now);
    batch.add(new Frame(Frame.PATIENCE, new Encoder().uint(patient ? 1 : 0).bytes()));
  }

  @Override
  public void receive(Frame frame) throws IOException {
    if (hello == null) {
      hello = frame.hello();
    } else {
      switch (frame.kind()) {
        case Frame.ANSWERS -> take(frame.answers());
        case Frame.QUESTIONS -> reply(frame.questions());
        case Frame.DECIDING -> deciding = frame.deciding();
        case Frame.GOODBYE ->
            throw new ProtocolException("it ended the stream: " + Json.of(new String(frame.payload(), UTF_8)));
        default -> throw new ProtocolException("it sent a frame of kind " + frame.kind());
      }
    }
    sender.wake();
  }

  /** A node that is not reading gets no more replies. It asks again. */
  private void reply(List<Frame.Question> questions) {
    Encoder replies = new Encoder();
    for (int i = 0; i < questions.size() && !stream.isClogged(); i++) {
      if (replies.raw(notes.reply(questions.get(i))).length() >= BATCH_BYTES || i == questions.size() - 1) {
        stream.send(new Frame(Frame.REPLIES, replies.bytes()).encode());
        replies.truncate(0);
      }
    }
  }

  private void take(List<Frame.Answer> answers) throws ProtocolException {
    long now = Time.now();
    for (Frame.Answer answer : answers) {
      for (long done = 0; done < answer.count(); done += ITEMS_AT_ONCE) {
        synchronized (ledger) {
          if (endedBy != null) return;
          long end = Math.min(answer.count(), done + ITEMS_AT_ONCE);
          try {
            for (long i = done; i < end; i++) settle(answer.first() + i, answer, now);
          } catch (RuntimeException | Error e) {
            ledger.fault = e;
            throw e;
          }
        }
      }
    }
    synchronized (ledger) {
      silent = false;
      if (answers.isEmpty()) { // the node is overloaded, and repeats would only add to that
        excusedUntil = now + STALL;
        refusingSince = Time.NEVER;
      }
      if (sent.isEmpty() && ledger.stalled.isEmpty()) {
        owingSince = Time.NEVER;
        refusingSince = Time.NEVER;
      }
      ledger.notifyAll();
    }
  }

  private void settle(long number, Frame.Answer answer, long now) throws ProtocolException {
    if (!sent.containsKey(number)) throw new ProtocolException("it answered item " + number + ", which is not awaited");
    Item item = sent.remove(number);
    front = Math.max(front, number + 1);
    if (item == null) return;
    awaited.remove(number);
    if (item.stalled) stalledInFlight--;
    sender.answered();
    if (number == timed) {
      sender.answerTimes.add(now - item.sentAt);
      timed = -1;
    }
    boolean keyed = item.place != null;
    if (!ledger.settle(item, answer, now)) {
      if (keyed) ledger.stall.retried(now);
      refusingSince = Math.min(refusingSince, now);
    } else if (item.kind != Item.Kind.COUNT && item.kind != Item.Kind.PROBE) { // which need no disk
      if (keyed) ledger.stall.taken(item.stalled || now - item.sentAt >= STALL, now);
      heard = true;
      acknowledged = true;
      owingSince = now;
      refusingSince = Time.NEVER;
    }
  }
}
