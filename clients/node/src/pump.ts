import { performance } from "node:perf_hooks";
import { clearTimeout, setTimeout } from "node:timers";
import { isMainThread } from "node:worker_threads";
import { Adopter, type Search } from "./adopter.js";
import { malformed, uints } from "./bytes.js";
import { courierFor, courierIsStarting } from "./courier.js";
import { HAS_NO_THREADS, noteDial, pause } from "./exit.js";
import { decodeEvent, decodeHello, decodeQuestions, type Frame, Kind } from "./frames.js";
import type { Ledger } from "./ledger.js";
import { type Keeper, Line, upgradeFor } from "./line.js";
import { RoveError, type Settings } from "./options.js";
import { now, PROGRESS_BYTES, type Ring } from "./ring.js";
import { MIN_PATIENCE_MS, Rota } from "./rota.js";
import { removeFiles } from "./spool.js";

const [TICK_MS, PROBE_TICKS] = [250, 4];
/** How long a drainer gets to find a new ring, and how long a process with no URL lives on for one that it needs. */
const [GRACE_MS, HOPE_MS] = [100, 3500];
/** How long a process whose events are delivered waits for its end and its neighbours' rings, and any for its thread. */
export const [FAREWELL_MS, START_MS] = [2000, 10_000];
/** A poll follows each full frame, so a slow link that carries a backlog is never silent. */
const FRAME_BYTES = 16 << 10;
const [FIRST_BYTES, MAX_UNWRITTEN] = [256 << 10, 16 << 20];
const PROBLEMS = [undefined, "dropped", "refused"] as const;

/** Keeps a ring's lines. While no drainer reads the ring's file, it copies the bytes to a node. With nothing to do it sets no timer. */
export class Pump implements Keeper {
  /** Each is called after every step. */
  readonly watchers = new Set<() => void>();
  readonly #ring: Ring;
  readonly #rota: Rota;
  #lines: Line[] = [];
  #local: Line | undefined;
  #claimed: Line | undefined;
  readonly #adopter: Adopter;
  readonly #began = performance.now();
  /** A drainer may yet come in time to spare it a dial. */
  #hopeful: boolean;
  /** What it must have freed by the next look, while this thread is too busy to accept its line. */
  #owed = 0;
  #exiting = false;
  #hasAdopted = false;
  #want = 0;
  #ticks = 0;
  #stride = 1;
  #stored = 0;
  #tickAt = Infinity;
  #stepAt = Infinity;
  #timer: NodeJS.Timeout | undefined;

  constructor(
    private readonly ledger: Ledger,
    private readonly settings: Settings,
  ) {
    const { file, place } = (this.#ring = ledger.ring);
    this.#hopeful = !!(file && place?.expectsDrainer);
    this.#adopter = new Adopter(
      settings,
      () => this.#where(),
      () => this.#step(),
    );
    this.#rota = new Rota(settings.nodes.length, performance.now() + (this.#hopeful ? GRACE_MS : 0));
    this.#ring.onConnection = (socket) => this.#add(new Line(this)).attach(socket.unref());
    this.#step();
  }

  /** The one in use, and perhaps one that tries the first node again. */
  get #dialled(): Line[] {
    return this.#lines.filter((line) => line.index !== undefined);
  }

  get #line(): Line | undefined {
    return this.#dialled[0] ?? this.#local;
  }

  get #needsNode(): boolean {
    const isServed = this.#local && (this.#local.waited ?? 0) < MIN_PATIENCE_MS;
    return this.settings.nodes.length > 0 && !isServed && this.#dialled.length === 0;
  }

  /** A drainer that reads this ring sees to the others beside it. */
  #where(): Search {
    const [{ place }, index] = [this.#ring, this.#dialled[0]?.index];
    return { prefixes: place ? [index === undefined ? "" : place.prefix, place.strays] : [], index: index ?? 0 };
  }

  /** Follows a change of the ring or the notes. What is written to a socket outlives a signal, and a thread that blocks. */
  wake(): void {
    if (this.#local && this.#stepAt < Infinity && this.#ring.inMemory === 0 && this.#line === this.#local) return;
    const lingerMs = this.settings.lingerMs ?? (isMainThread && this.#ring.inMemory === 0 ? 1 : 0);
    if (lingerMs > 0) this.#stepBy(performance.now() + lingerMs);
    else if (!this.#exiting) this.#catchUp();
  }

  /** Has the drainer say as soon as all records so far are settled. */
  hurry(): void {
    this.#want = this.#ring.tail;
    this.#stepBy(0);
  }

  #stepBy(time: number): void {
    if (this.#awaitsDrainer) this.#timer?.ref();
    if (time >= this.#stepAt || this.ledger.closed) return;
    clearTimeout(this.#timer);
    this.#stepAt = time;
    this.#timer = setTimeout(
      () => [(this.#stepAt = Infinity), this.#step()],
      Math.max(Math.ceil(time - performance.now()), 0),
    );
    if (!this.#awaitsDrainer) this.#timer.unref();
  }

  /** One may take blocks that are in memory, or have the secret for tokens that are waiting. */
  get #awaitsDrainer(): boolean {
    if (!this.#hopeful) return false;
    const { nodes, sealer } = this.settings;
    const isNeeded = nodes.length > 0 || sealer.waiters.length > 0 || this.#ring.inMemory > 0;
    return isNeeded && performance.now() < this.#began + HOPE_MS;
  }

  #catchUp(): void {
    for (const line of this.#lines) line.socket?.catchUp?.();
    this.#step();
  }

  #step(): void {
    if (this.ledger.closed) return;
    const time = performance.now();
    if (time >= this.#tickAt) this.#tick();
    this.#dialIfDue(time);
    for (const watcher of this.watchers) watcher();
    if (this.#line?.socket) this.#send(this.#line);
    for (const line of this.#lines) line.flush();
    const isWaiting = this.#lines.some((line) => line.index !== undefined && line.waited !== undefined);
    if (isWaiting || this.ledger.notes.anyOpen || !this.ledger.isSettled)
      this.#tickAt = Math.min(this.#tickAt, time + TICK_MS * this.#stride);
    this.#stepBy(Math.min(this.#tickAt, this.#needsNode ? this.#rota.dialAt : Infinity));
  }

  #tick(): void {
    this.#tickAt = Infinity;
    this.#ticks = (this.#ticks % PROBE_TICKS) + this.#stride;
    if (this.#ticks >= PROBE_TICKS) this.ledger.notes.probe();
    this.ledger.storeDrops();
    this.#mend();
    if (this.#skipsPoll()) return;
    for (const line of this.#lines) {
      // It does not count the time that has passed, so that a pause of this process blames nobody.
      if (line.waited !== undefined && !courierIsStarting()) line.waited += TICK_MS;
      if (line.index !== undefined && (line.waited ?? 0) >= this.#rota.patienceMs)
        line.fail("it did not answer in time");
      else if (line.socket && (line === this.#local || this.#dialled.includes(line))) this.#poll(line);
    }
  }

  /** A drainer that has the file needs no name for it, and could take a block that is under way for missing. */
  #mend(): void {
    this.#ring.file?.mend();
    if (!this.#local && !this.ledger.isOver) this.#ring.mend();
    if (!this.#local || this.ledger.isSettled) this.#ring.storeBlocks();
  }

  /** A progress that moves in the file is as good as an answer, and the next tick is left out. */
  #skipsPoll(): boolean {
    const [local, ring, rested, before] = [this.#local, this.#ring, this.#stride > 1, this.#stored];
    this.#stride = 1;
    if (!local || this.#lines.length > 1 || local.waited !== undefined) return false;
    if (this.#ring.inMemory > 0) return false; // only an answer shows that its block may move
    if (this.#want > ring.progress.settled) return false;
    ring.look();
    this.#stored = ring.progress.free + ring.progress.acked;
    if (ring.progress.free < ring.tail && this.#stored > before) this.#stride = 2;
    else if (ring.progress.free < ring.tail && rested) local.waited = 2 * TICK_MS;
    return this.#stride > 1;
  }

  #poll(line: Line): void {
    line.want = this.#want;
    line.waited ??= 0;
    line.poll(uints(line.want > this.#ring.progress.settled ? line.want : 0));
  }

  #add(line: Line): Line {
    this.#lines = [...this.#lines, line];
    return line;
  }

  #hangUp(lines: Line[]): void {
    this.#lines = this.#lines.filter((line) => !lines.includes(line));
    if (lines.includes(this.#local!)) this.#local = undefined;
    for (const line of lines) line.close();
  }

  #dialIfDue(time: number): void {
    const [dialled, rota] = [this.#dialled, this.#rota];
    const mayReturn = dialled.length === 1 && dialled[0]!.index! > 0 && !dialled[0]!.socket?.catchUp;
    if (this.#hopeful && time >= rota.dialAt && this.#ring.look() && this.#ring.progress.free >= this.#owed) {
      [this.#owed, rota.dialAt] = [this.#ring.tail || 1, time + MIN_PATIENCE_MS];
    }
    if (this.#needsNode && time >= rota.dialAt) this.#dial(rota.next);
    else if (mayReturn && rota.mayReturn(time)) this.#dial(0);
  }

  #dial(index: number): void {
    const [line, node] = [this.#add(new Line(this, index)), this.settings.nodes[index]!];
    [line.waited, this.#hopeful] = [0, false];
    noteDial(0);
    if (this.#exiting || !isMainThread) line.socket = courierFor(line, upgradeFor(node, this.settings));
    if (line.socket) this.#greet(line);
    else line.dial(node, this.settings);
  }

  #greet(line: Line): void {
    this.#hangUp(this.#dialled.filter((other) => other !== line));
    this.#ring.look();
    line.write(Kind.open, this.#ring.header, Buffer.from(this.#ring.place?.neighbourhood ?? ""));
    [line.waited, line.room] = [undefined, this.#ring.progress.free + FIRST_BYTES];
    this.#poll(line);
  }

  #look(line: Line): void {
    line.write(Kind.look); // if this process ends before it has looked, so does the line
    if (!this.#exiting) void this.#adopter.search();
  }

  opened(line: Line): void {
    this.#greet(line);
  }

  failed(line: Line, cause: string): void {
    if (line === this.#line && line.index !== undefined) {
      this.settings.onError(new RoveError("connection", `node ${this.settings.nodes[line.index]!.host}: ${cause}`));
      this.#rota.fail(line.index, performance.now());
      if (!line.socket) noteDial(line.waited ?? 0);
    }
    this.#hangUp([line]);
    this.#stepBy(this.#rota.dialAt);
  }

  received(line: Line, frames: Frame[]): void {
    for (const frame of frames) {
      if (frame.kind === Kind.goodbye)
        throw new Error(`it ended the line: ${JSON.stringify(frame.payload.toString())}`);
      this.#take(line, frame);
    }
    this.#step();
  }

  #take(line: Line, { kind, payload }: Frame): void {
    const { ledger, settings } = this;
    if (kind === Kind.progress) this.#advance(line, payload);
    else if (kind === Kind.hello) this.#welcome(line, payload);
    else if (kind === Kind.secret) settings.sealer.inform(payload.toString());
    else if (kind === Kind.acked) settings.onAck?.(decodeEvent(payload));
    else if (kind === Kind.look) this.#look(line);
    else if (kind === Kind.roll && ledger.storeDrops()) line.write(Kind.tail, payload, uints(this.#ring.tail, now()));
    else if (kind === Kind.problem) {
      settings.onError(new RoveError(PROBLEMS[payload[0]!] ?? "connection", payload.toString("utf8", 1)));
    } else if (kind === Kind.again) {
      ledger.counts.resent++;
      this.#ring.appendBody(payload);
    } else if (kind === Kind.questions && line.socket!.writableLength < MAX_UNWRITTEN) {
      for (const question of decodeQuestions(payload)) line.write(Kind.replies, ledger.notes.reply(question));
    }
  }

  #welcome(line: Line, payload: Buffer): void {
    this.ledger.greet(decodeHello(payload));
    if (line.index !== undefined) return;
    if (!this.#local) void this.#adopter.search();
    [this.#local, this.#rota.next, this.#hopeful] = [line, 0, false];
    this.#timer?.unref();
    this.#poll(line);
  }

  #advance(line: Line, payload: Buffer): void {
    if (payload.length !== PROGRESS_BYTES) throw malformed();
    const before = this.#ring.progress.settled;
    const { settled, read, room } = this.#ring.take(payload);
    [line.waited, line.sent, line.room] = [undefined, Math.max(line.sent, read), room];
    if (settled > before || this.ledger.isSettled) this.#rota.failures = 0;
    if (this.ledger.isSettled) this.#ring.storeBlocks(); // by the next tick, a steady writer has emitted again
    if (line === this.#local) this.#hangUp(this.#dialled);
  }

  #send(line: Line): void {
    const ring = this.#ring;
    if (this.ledger.notes.used && this.#claimed !== line) {
      this.#claimed = line;
      line.write(Kind.writer, Buffer.from(this.settings.process));
    }
    const end = line.index !== undefined || ring.inMemory > 0 ? Math.min(ring.tail, line.room) : 0;
    for (let start = Math.max(line.sent, ring.progress.free); start < end; start = line.sent) {
      line.sent = Math.min(end, start + FRAME_BYTES);
      line.write(Kind.bytes, uints(now(), start), ring.read(start, line.sent));
      if (line.sent === start + FRAME_BYTES) this.#poll(line);
    }
    if (this.#want > Math.max(line.want, ring.progress.settled)) this.#poll(line);
  }

  /** Sees to the records before a position, while the process exits. It blocks, and returns whether that was in time. */
  leave(position: number, deadline: number): boolean {
    const ring = this.#ring;
    while (this.#hopeful && !ring.look() && performance.now() < this.#rota.dialAt) pause(1);
    this.#mend();
    const isDrained = this.#local || this.settings.nodes.length === 0 || (this.#hopeful && ring.look());
    if (isDrained && ring.inMemory === 0) {
      this.#adoptLast(performance.now() + FAREWELL_MS);
      return true;
    }
    if (HAS_NO_THREADS || this.settings.nodes.length === 0) {
      this.#step(); // which is the only way out, though no answer will be read
      return ring.progress.settled >= position;
    }
    if (!this.#exiting && isMainThread) {
      this.#rota.next = this.#dialled[0]?.index ?? this.#rota.next;
      this.#hangUp(this.#lines); // which nothing reads any more
    }
    [this.#exiting, this.#want] = [true, ring.tail];
    const began = performance.now();
    for (this.#catchUp(); courierIsStarting() && performance.now() < began + START_MS;) pause(1);
    const waitUntil = (done: () => boolean, limit: number): boolean => {
      for (; !done() && performance.now() < limit; this.#catchUp()) pause(1);
      return done();
    };
    if (!waitUntil(() => ring.progress.settled >= position, deadline + performance.now() - began)) return false;
    const farewellBy = performance.now() + FAREWELL_MS;
    this.#adoptLast(farewellBy);
    waitUntil(() => !this.#line || this.ledger.isSettled, farewellBy);
    this.discardFile();
    return true;
  }

  #adoptLast(deadline: number): void {
    if (isMainThread && !HAS_NO_THREADS && !this.#hasAdopted) this.#adopter.leave(deadline);
    this.#hasAdopted = true;
  }

  get isAdopting(): boolean {
    return !this.#adopter.isThrough;
  }

  /** Removes a file whose records are all delivered, unless the cluster has yet to hear of its end. */
  discardFile(): void {
    const { file } = this.#ring;
    const { isOver, isSettled, counts } = this.ledger;
    if (file && isOver && (isSettled || counts.connects === 0)) removeFiles(file.stem);
  }

  /** Whether it has a line on which the end can be sent now. */
  get isConnected(): boolean {
    return !!this.#line?.socket;
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#adopter.stop();
    this.#hangUp(this.#lines);
    for (const watcher of this.watchers) watcher();
  }
}
