package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a ring's lines. While no drainer reads the ring's file, it copies the bytes to a node.
 * The ledger's monitor guards it, and is notified of each change that a flush may wait for.
 */
final class Pump implements Line.Keeper {
  static final long TICK = 250;
  /** How long a drainer gets to find a new ring. */
  private static final long GRACE = 100;
  private static final int PROBE_TICKS = 4;
  /** How long a line for a dead neighbour's ring may stand still. */
  private static final long ADOPTION_PATIENCE = 30_000;
  /** Begins such a line, in the place of a poll's {@code want}. */
  private static final int IN_ORDER = 1;
  /** A poll follows each full frame, so a slow link that carries a backlog is never silent. */
  private static final int FRAME_BYTES = 16 << 10;

  final Orphans orphans = new Orphans();
  /** The position that a flush waits for. */
  long want;
  /** A node has told the cluster's secret, and the notes that waited for it are in the ring. */
  boolean informed;

  private final Settings settings;
  private final Ledger ledger;
  private final Ring ring;
  private final Notes notes;
  private final Runnable onChange;
  private final Rota rota;
  private List<Line> lines = List.of();
  private Line local;
  private Line claimed;
  private long tickAt = Time.NEVER;
  private long ticks;
  private long stride = 1;
  private long stored;

  /** The hook hears that a step is due. It must not block. */
  Pump(Settings settings, Ledger ledger, Notes notes, Runnable onChange) {
    this.settings = settings;
    this.ledger = ledger;
    this.notes = notes;
    this.onChange = onChange;
    ring = ledger.ring;
    rota = new Rota(settings.nodes().size());
    rota.dialAt = ring.file != null && ring.place.expectsDrainer ? Time.now() + GRACE : 0;
    if (ring.place != null && ring.place.strays != null) orphans.searchNow();
  }

  /** Whether another process reads all of the ring, or is the only one that can. */
  boolean isDrained() {
    return (local != null || settings.nodes().isEmpty() && ring.file != null && ring.file.isLinked()) && ring.inMemory == 0;
  }

  /** Whether a new record can wait for the next tick. */
  boolean willLook() {
    return line() == local && tickAt < Time.NEVER && isDrained();
  }

  /** Whether it has delivered all that it has, or has no line for that. */
  boolean isThrough() {
    return line() == null || !line().open || ledger.isSettled() && isThroughAdopting();
  }

  boolean isThroughAdopting() {
    return !mayAdopt() || !orphans.hasWork() && adopted().isEmpty();
  }

  private boolean mayAdopt() {
    return !settings.nodes().isEmpty() && line() != null && line().open;
  }

  private List<String> adopted() {
    return lines.stream().filter(line -> line.orphan != null).map(line -> line.orphan.stem).toList();
  }

  /** The one in use, and perhaps one that tries the first node again. */
  private List<Line> dialled() {
    return lines.stream().filter(line -> line.isDialled() && line.orphan == null).toList();
  }

  private Line line() {
    for (Line line : lines) {
      if (line.isDialled() && line.orphan == null) return line;
    }
    return local;
  }

  private boolean needsNode() {
    return !settings.nodes().isEmpty() && line() == local && (local == null || local.waited >= Rota.MIN_PATIENCE);
  }

  void accept(SocketChannel channel) {
    synchronized (ledger) {
      add(new Line(this, Line.LOCAL, null)).accept(channel);
      if (ledger.closed) hangUpAll();
    }
  }

  private Line add(Line line) {
    List<Line> more = new ArrayList<>(lines);
    more.add(line);
    lines = more;
    return line;
  }

  private void hangUp(List<Line> ending) {
    ending.forEach(line -> line.end("the client has left"));
    if (ending.stream().anyMatch(line -> line == local)) local = null;
    lines = lines.stream().filter(line -> !ending.contains(line)).toList();
  }

  void hangUpAll() {
    hangUp(lines);
  }

  /** Does what is due, and returns when to come again. */
  long step(long now) {
    if (now >= tickAt) tick();
    for (Line line : lines) {
      if (line.endedBy != null) fail(line, now);
    }
    dial(now);
    boolean more = line() != null && line().open && send(line());
    boolean waiting = false;
    for (Line line : lines) waiting |= line.isDialled() && line.waited >= 0;
    if (waiting || notes.anyOpen() || !ledger.isSettled()) tickAt = Math.min(tickAt, now + TICK * stride);
    ledger.notifyAll();
    long until = Math.min(tickAt, mayAdopt() ? orphans.searchAt : Time.NEVER);
    return more ? now : Math.min(until, needsNode() ? rota.dialAt : Time.NEVER);
  }

  private void tick() {
    tickAt = Time.NEVER;
    ticks = ticks % PROBE_TICKS + stride;
    if (ticks >= PROBE_TICKS && notes.anyOpen()) ledger.storeNotes(notes.probe());
    ledger.storeDrops();
    mend();
    if (skipsPoll()) return;
    for (Line line : lines) {
      if (line.orphan != null && line.moved) line.waited = 0;
      line.moved = false;
      if (line.waited >= 0) line.waited += TICK; // and not the time that has passed, so that a pause blames nobody
      if (line.isDialled() && line.waited >= (line.orphan == null ? rota.patience() : ADOPTION_PATIENCE)) {
        line.end("it did not answer in time");
      } else if (line == local || line.open && dialled().contains(line)) {
        poll(line);
      }
    }
  }

  private void mend() {
    try {
      if (ring.file != null) ring.file.mend();
    } catch (IOException e) {
      settings.errors().report(RoveException.Code.CONNECTION, "the ring has lost its socket: " + e);
    }
    if (local == null && !ledger.isOver()) ring.mend(); // a drainer that has the file needs no name for it
    if (local == null || ledger.isSettled()) ring.storeBlocks(); // or else that could take a block under way for missing
  }

  /** A progress that moves in the file is as good as an answer, and the next tick is left out. */
  private boolean skipsPoll() {
    boolean rested = stride > 1;
    stride = 1;
    if (local == null || lines.size() > 1 || local.waited >= 0 || want > ring.progress.settled()) return false;
    if (ring.inMemory > 0) return false; // only an answer shows that its block may move
    ring.look();
    long before = stored;
    stored = ring.progress.free() + ring.progress.acked();
    if (ring.progress.free() < ring.tail && stored > before) {
      stride = 2;
    } else if (ring.progress.free() < ring.tail && rested) {
      local.waited = 2 * TICK;
    }
    return stride > 1;
  }

  private void poll(Line line) {
    line.want = want;
    line.waited = Math.max(line.waited, 0);
    line.send(Frame.POLL, new Encoder().uint(Ring.now()).uint(want > ring.progress.settled() ? want : 0).bytes());
  }

  private void fail(Line line, long now) {
    if (line == line() && line.isDialled()) {
      String node = settings.nodes().get(line.index).getAuthority();
      settings.errors().report(RoveException.Code.CONNECTION, "node " + node + ": " + line.endedBy);
      rota.fail(line.index, now);
    } else if (line.orphan != null) {
      orphans.ended(line.orphan, now);
    }
    hangUp(List.of(line));
  }

  private void dial(long now) {
    Line current = line();
    if (needsNode() && now >= rota.dialAt) {
      add(new Line(this, rota.next, null)).dial(settings);
    } else if (current != local && current.index > 0 && dialled().size() == 1 && rota.mayReturn(now)) {
      add(new Line(this, 0, null)).dial(settings);
    }
    if (!mayAdopt() || !orphans.hasWork()) return;
    for (Orphan orphan : orphans.next(adopted())) add(new Line(this, Math.max(current.index, 0), orphan)).dial(settings);
  }

  /** Sends one frame of the ring's bytes, and returns whether there are more. */
  private boolean send(Line line) {
    if (claimed != line && notes.isUsed()) {
      claimed = line;
      line.send(Frame.WRITER, settings.process().getBytes(UTF_8));
    }
    long start = Math.max(line.sent, ring.progress.free());
    long end = line.isDialled() || ring.inMemory > 0 ? Math.min(ring.tail, line.room) : 0;
    if (start < end) {
      line.sent = Math.min(end, start + FRAME_BYTES);
      line.send(Frame.BYTES, new Encoder().uint(Ring.now()).uint(start).raw(ring.read(start, line.sent)).bytes());
      if (line.sent == start + FRAME_BYTES) poll(line);
    }
    if (want > Math.max(line.want, ring.progress.settled())) poll(line);
    return Math.max(start, line.sent) < end;
  }

  /** Finds the rings of dead neighbours, if that is due. The caller must not hold the monitor. */
  void search() {
    List<String> prefixes = new ArrayList<>();
    synchronized (ledger) {
      if (Time.now() < orphans.searchAt || !mayAdopt()) return;
      orphans.searchAt = Time.NEVER;
      if (ring.place == null) return;
      if (line() != local) prefixes.add(ring.place.prefix); // or else its drainer sees to the others beside it
      if (ring.place.strays != null) prefixes.add(ring.place.strays);
      orphans.searching = true;
    }
    List<String> dead = new ArrayList<>();
    try {
      for (String prefix : prefixes) dead.addAll(Orphan.stemsWith(prefix, settings.process()));
    } finally {
      synchronized (ledger) {
        orphans.searching = false;
        orphans.add(dead);
      }
    }
  }

  @Override
  public void opened(Line line) {
    if (line.orphan != null) {
      line.send(Frame.POLL, new Encoder().uint(Ring.now()).uint(IN_ORDER).text(Ring.nameClock()).bytes());
    } else if (line.isDialled()) {
      synchronized (ledger) {
        if (line.endedBy != null) return;
        hangUp(dialled().stream().filter(other -> other != line).toList());
        String neighbourhood = ring.place == null ? "" : ring.place.neighbourhood;
        line.send(Frame.OPEN, new Encoder().raw(ring.header()).raw(neighbourhood.getBytes(UTF_8)).bytes());
        line.open = true;
        line.waited = 0;
        poll(line);
      }
    }
  }

  @Override
  public void receive(Line line, Frame frame) throws IOException {
    byte[] payload = frame.payload();
    if (frame.kind() == Frame.GOODBYE) throw new ProtocolException("it ended the line: " + Json.of(new String(payload, UTF_8)));
    if (line.orphan != null) {
      takeForOrphan(line, frame.kind(), payload);
    } else if (frame.kind() == Frame.QUESTIONS) {
      for (Frame.Question question : frame.questions()) {
        if (!line.isClogged()) line.send(Frame.REPLIES, notes.reply(question)); // or else the node asks again
      }
    } else {
      if (frame.kind() == Frame.SECRET) settings.sealer().inform(new String(payload, UTF_8));
      synchronized (ledger) {
        if (line.endedBy == null) take(line, frame);
      }
      onChange.run();
    }
  }

  private static void takeForOrphan(Line line, int kind, byte[] payload) throws IOException {
    line.moved = true;
    if (kind == Frame.PROGRESS && payload.length == Ring.PROGRESS_BYTES) {
      line.orphan.store(payload);
    } else if (kind == Frame.ROLL) {
      line.send(Frame.TAIL, new Encoder().raw(payload).uint(0).uint(Ring.now()).bytes());
    } else if (kind == Frame.DELIVERED) {
      RingFile.remove(line.orphan.stem);
      line.end("it has served its purpose");
    }
  }

  @Override
  public void ended() {
    onChange.run();
  }

  private void take(Line line, Frame frame) throws ProtocolException {
    byte[] payload = frame.payload();
    switch (frame.kind()) {
      case Frame.PROGRESS -> advance(line, payload);
      case Frame.HELLO -> welcome(line, frame.hello());
      case Frame.LOOK -> {
        orphans.searchNow();
        line.send(Frame.LOOK, payload); // if this process ends before it has looked, so does the line
      }
      case Frame.SECRET -> informed = true;
      case Frame.AGAIN -> ring.appendBody(payload);
      case Frame.PROBLEM -> settings.errors().report(frame.problem(), new String(payload, 1, payload.length - 1, UTF_8));
      case Frame.ROLL -> {
        if (ledger.storeDrops()) line.send(Frame.TAIL, new Encoder().raw(payload).uint(ring.tail).uint(Ring.now()).bytes());
      }
      default -> { }
    }
  }

  private void welcome(Line line, Frame.Hello hello) {
    if (hello.node() != 0) ledger.hello = hello;
    if (line.isDialled()) return;
    local = line;
    line.open = true;
    rota.next = 0;
    poll(line);
  }

  private void advance(Line line, byte[] payload) throws ProtocolException {
    Decoder.require(payload.length == Ring.PROGRESS_BYTES);
    long before = ring.progress.settled();
    Ring.Progress told = ring.take(payload);
    line.waited = -1;
    line.sent = Math.max(line.sent, told.read());
    line.room = told.room();
    if (told.settled() > before || ledger.isSettled()) rota.failures = 0;
    if (ledger.isSettled()) ring.storeBlocks(); // by the next tick, a steady writer has emitted again
    if (line == local && line != line()) hangUp(dialled());
  }
}
