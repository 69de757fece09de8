package rove.client;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What this process's calls have told after their headers. It does no I/O. Describing a note takes its flow's lock,
 * and storing one the ledger's, so neither is done under this monitor.
 */
final class Notes {
  private static final int MAX_NOTE_BYTES = 192 << 10;
  /** A larger note is given out one key at a time. */
  private static final int WHOLE_REPLY_BYTES = 4 << 10;
  /** Bounds the ended notes that stay in memory. The nodes have stored the others. */
  private static final int KEPT_BYTES = 2 << 20;
  private static final int NOTE_OVERHEAD = 128;
  private static final int MAX_OPEN = 1 << 17;
  /** More references than this are put in a note. */
  private static final int MAX_REFS = 8;
  private static final byte[] NO_PARTS = {0};

  private final String process;
  private final Consumer<byte[]> store;
  private final Runnable onChange;
  private final Map<Long, Note> open = new HashMap<>();
  /** The ended notes that are not empty. Any other ended call from {@link #known} on has an empty one. */
  private final Map<Long, Ended> ended = new LinkedHashMap<>();
  private long next;
  private long known;
  private int keptBytes;

  /** What a reply says of a note: nothing, how it stands for the question's key, or all that it will ever have. */
  enum State { UNKNOWN, SO_FAR, FINAL }

  /** A part of a note. It is sure for the holder of a reference with this mark, and possible for any other. */
  record Part(long mark, Token token) {}

  /** Gives a note as it stands. Unless the key is null, the note need only be right for that. */
  interface Subject {
    List<Part> describe(Key about);
  }

  private record Ended(byte[] data, Subject large) {}

  /** A note that can still grow. The first way in which it is ended stands. */
  final class Note {
    /** The unread reference to it. */
    final Entry reference;
    private final long call;
    private final Subject subject;
    private final boolean goesOn;

    private Note(long call, Subject subject, boolean goesOn) {
      this.call = call;
      this.subject = subject;
      this.goesOn = goesOn;
      reference = new Entry("?" + process + "?" + call, Entry.UNREAD);
    }

    boolean isOpen() {
      synchronized (Notes.this) {
        return open.containsKey(call);
      }
    }

    void end() {
      if (isOpen()) endWith(subject.describe(null));
    }

    /** Ends a note whose reference has never left this process, so that nothing need be stored. */
    void withdraw() {
      synchronized (Notes.this) {
        open.remove(call);
      }
    }

    private void cut() {
      endWith(List.of(new Part(0, Token.LOST)));
    }

    private void endWith(List<Part> parts) {
      byte[] data = encode(parts);
      if (!keep(call, new Ended(data, data.length > WHOLE_REPLY_BYTES ? about -> parts : null))) return;
      store.accept(new Encoder().text(process).uint(call).uint(1).raw(data).bytes());
      onChange.run();
    }
  }

  /** The first hook gets the payload of a record of notes, and the second hears that a call has begun or ended. */
  Notes(String process, Consumer<byte[]> store, Runnable onChange) {
    this.process = process;
    this.store = store;
    this.onChange = onChange;
  }

  /** The name that the process was given. */
  String service() {
    return process.substring(0, Math.max(process.lastIndexOf('.'), 0));
  }

  /** Whether nodes may have questions for this process. */
  synchronized boolean isUsed() {
    return next > 0;
  }

  synchronized boolean anyOpen() {
    return !open.isEmpty();
  }

  synchronized boolean anyGoingOn() {
    return open.values().stream().anyMatch(note -> note.goesOn);
  }

  /** Begins a note. If its call can go on after the client has closed, closing makes its readers unsure. */
  Note open(Subject subject, boolean goesOn) {
    Note note;
    boolean crowded;
    synchronized (this) {
      note = new Note(next++, subject, goesOn);
      open.put(note.call, note);
      crowded = open.size() > MAX_OPEN;
    }
    if (goesOn && crowded) note.cut();
    onChange.run();
    return note;
  }

  /** Puts a token in a note, or in a tree of them, and returns the reference that stands for it. */
  Entry spill(Token token) {
    int count = token.clocks().size();
    if (count > 1 && !TokenWriter.fit(token, MAX_NOTE_BYTES, null).whole()) {
      List<Clock> clocks = List.copyOf(token.clocks().values());
      Token first = Token.refer(spill(Token.of(clocks.subList(0, count / 2))));
      return spill(first.join(Token.refer(spill(Token.of(clocks.subList(count / 2, count))))).join(token.rest()));
    }
    Note note = open(about -> List.of(new Part(Entry.counted(0), token)), false);
    note.end();
    return note.reference.withMark(Entry.counted(0));
  }

  /** The same past, with one reference in place of too many. */
  Token shed(Token token) {
    if (token.refs().size() <= MAX_REFS) return token;
    List<Entry> spilled = List.of(spill(Token.refer(token.refs())));
    return token.map(entries -> {
      List<Entry> others = Entry.beyond(entries, token.refs());
      return others.size() < entries.size() ? Entry.join(others, spilled) : entries;
    });
  }

  void endAll() {
    List<Note> all;
    synchronized (this) {
      all = List.copyOf(open.values());
    }
    for (Note note : all) {
      if (note.goesOn) {
        note.cut();
      } else {
        note.end();
      }
    }
  }

  /** Returns false if the call has ended before. */
  private synchronized boolean keep(long call, Ended note) {
    if (open.remove(call) == null) return false;
    if (note.data != NO_PARTS) {
      ended.put(call, note);
      keptBytes += note.data.length + NOTE_OVERHEAD;
    }
    while (keptBytes > KEPT_BYTES) {
      long oldest = ended.keySet().iterator().next();
      keptBytes -= ended.remove(oldest).data.length + NOTE_OVERHEAD;
      known = Math.max(known, oldest + 1);
    }
    return true;
  }

  /** The payload of a record with no notes, which shows whether the node still passes questions on. */
  byte[] probe() {
    return new Encoder().text(process).bytes();
  }

  byte[] reply(Frame.Question question) {
    Subject subject;
    synchronized (this) {
      Note growing = open.get(question.call());
      Ended kept = ended.get(question.call());
      boolean forgotten = growing == null && kept == null && question.call() < known;
      if (!question.writer().equals(process) || question.call() >= next || forgotten) {
        return encodeReply(question.id(), State.UNKNOWN, NO_PARTS);
      }
      if (growing == null && (kept == null || kept.large == null)) {
        return encodeReply(question.id(), State.FINAL, kept == null ? NO_PARTS : kept.data);
      }
      subject = growing != null ? growing.subject : kept.large;
    }
    List<Part> parts = subject.describe(question.key()).stream()
        .map(part -> new Part(part.mark, Token.of(part.token.clock(question.key())))).toList();
    return encodeReply(question.id(), State.SO_FAR, encode(parts));
  }

  static byte[] encodeReply(long id, State state, byte[] parts) {
    return new Encoder().uint(id).uint(state.ordinal()).raw(parts).bytes();
  }

  static byte[] encode(List<Part> parts) {
    List<Part> told = parts.stream().filter(part -> !part.token.isEmpty()).toList();
    if (told.isEmpty()) return NO_PARTS;
    Encoder out = new Encoder().uint(told.size());
    for (Part part : told) {
      out.uint(part.mark).text(TokenWriter.fit(part.token, MAX_NOTE_BYTES / told.size(), null).text());
    }
    return out.bytes();
  }
}
