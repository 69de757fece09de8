package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int MAX_ADOPTIONS = 4;
  private static final long ADOPTION_PATIENCE = 30_000;
  /** Bounds how long emitting can be kept from the ledger. */
  private static final int FRAME_BYTES = 256 << 10;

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
  private final List<String> orphans = new ArrayList<>();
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
    rota.dialAt = ring.file != null && ring.file.expectsDrainer ? Time.now() + GRACE : 0;
  }

  /** Whether another process reads all of the ring, or is the only one that can. */
  boolean isDrained() {
    return (local != null || settings.nodes().isEmpty()) && ring.inMemory == 0;
  }

  /** Whether a new record can wait for the next tick. */
  boolean willLook() {
    return isDrained() && line() == local && tickAt < Time.NEVER;
  }

  /** Whether it has delivered all that it has, or has no line for that. */
  boolean isThrough() {
    boolean adopting = line() != local && (!orphans.isEmpty() || lines.stream().anyMatch(line -> line.orphan != null));
    return line() == null || !line().open || ledger.isSettled() && !adopting;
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
    return more ? now : Math.min(tickAt, needsNode() ? rota.dialAt : Time.NEVER);
  }

  private void tick() {
    tickAt = Time.NEVER;
    ticks = ticks % PROBE_TICKS + stride;
    if (ticks >= PROBE_TICKS && notes.anyOpen()) ledger.storeNotes(notes.probe());
    ledger.storeDrops();
    try {
      if (ring.file != null) ring.file.mend();
    } catch (IOException e) {
      settings.errors().report(RoveException.Code.CONNECTION, "the ring has lost its socket: " + e);
    }
    if (skipsPoll()) return;
    for (Line line : lines) {
      if (line.waited >= 0) line.waited += TICK; // and not the time that has passed, so that a pause blames nobody
      if (line.isDialled() && line.waited >= (line.orphan == null ? rota.patience() : ADOPTION_PATIENCE)) {
        line.end("it did not answer in time");
      } else if (line == local || line.open && dialled().contains(line)) {
        poll(line);
      }
    }
  }

  /** A progress that moves in the file is as good as an answer, and the next tick is left out. */
  private boolean skipsPoll() {
    boolean rested = stride > 1;
    stride = 1;
    if (local == null || lines.size() > 1 || local.waited >= 0 || want > ring.progress.settled()) return false;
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
    while (current != local && current.open && !orphans.isEmpty()
        && lines.stream().filter(line -> line.orphan != null).count() < MAX_ADOPTIONS) {
      String stem = orphans.remove(0);
      if (lines.stream().noneMatch(line -> stem.equals(line.orphan))) add(new Line(this, current.index, stem)).dial(settings);
    }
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
    }
    if (want > Math.max(line.want, ring.progress.settled())) poll(line);
    return Math.max(start, line.sent) < end;
  }

  /** Finds the rings of dead neighbours. The caller must not hold the monitor. */
  void look() {
    List<String> dead = ring.file == null ? List.of() : ring.file.deadNeighbours();
    synchronized (ledger) {
      dead.stream().filter(stem -> !orphans.contains(stem)).forEach(orphans::add);
    }
  }

  @Override
  public void opened(Line line) throws IOException {
    if (line.orphan != null) {
      byte[] data = Files.readAllBytes(Path.of(line.orphan + ".ring"));
      line.send(Frame.POLL, new Encoder().uint(Ring.now()).uint(0).bytes());
      for (int at = 0; at < data.length; at += FRAME_BYTES) {
        line.send(Frame.FILE, Arrays.copyOfRange(data, at, Math.min(at + FRAME_BYTES, data.length)));
      }
      line.send(Frame.FILE, new byte[0]);
    } else if (line.isDialled()) {
      synchronized (ledger) {
        if (line.endedBy != null) return;
        hangUp(dialled().stream().filter(other -> other != line).toList());
        String neighbourhood = ring.file == null ? "" : ring.file.neighbourhood;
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
      if (frame.kind() != Frame.DELIVERED) return;
      RingFile.remove(line.orphan);
      line.end("it has served its purpose");
    } else if (frame.kind() == Frame.QUESTIONS) {
      for (Frame.Question question : frame.questions()) {
        if (!line.isClogged()) line.send(Frame.REPLIES, notes.reply(question)); // or else the node asks again
      }
    } else {
      if (frame.kind() == Frame.SECRET) settings.sealer().inform(new String(payload, UTF_8));
      if (frame.kind() == Frame.LOOK) look();
      synchronized (ledger) {
        if (line.endedBy == null) take(line, frame);
      }
      onChange.run();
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
      case Frame.LOOK -> line.send(Frame.LOOK, payload);
      case Frame.SECRET -> informed = true;
      case Frame.AGAIN -> ring.appendBody(payload);
      case Frame.PROBLEM -> settings.errors().report(frame.problem(), new String(payload, 1, payload.length - 1, UTF_8));
      case Frame.ROLL -> {
        if (ledger.storeDrops()) line.send(Frame.TAIL, new Encoder().raw(payload).uint(ring.tail).bytes());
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
    if (line == local && line != line()) hangUp(dialled());
  }
}
