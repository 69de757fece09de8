import { once } from "node:events";
import { mkdtempSync, openSync, readdirSync, readFileSync, rmSync, writeSync } from "node:fs";
import { createServer, type RequestListener, type Server } from "node:http";
import { type AddressInfo, createConnection } from "node:net";
import type { Duplex } from "node:stream";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Reader, Writer } from "../src/bytes.js";
import { type EventID, isReference, LOST } from "../src/clock.js";
import { markOf } from "../src/filter.js";
import {
  decodeEvent,
  encodeEvent,
  encodeFrame,
  type Frame,
  FrameReader,
  Kind,
  type StampedEvent,
  State,
} from "../src/frames.js";
import { Client, type Options, type RoveError, Token } from "../src/index.js";
import { Reading, type RingRecord } from "./reading.js";

process.env["ROVE_SPOOL"] = "off";

export const Result = { acked: 0, retry: 2, refused: 3 } as const;

/** Makes a directory for the rings of the clients and programs that start during a test. */
export function spool(t: TestContext): string {
  const directory = (process.env["ROVE_SPOOL"] = mkdtempSync("/dev/shm/rove-test-"));
  t.after(() => [(process.env["ROVE_SPOOL"] = "off"), rmSync(directory, { recursive: true, force: true })]);
  return directory;
}

const KIND_NAMES = new Map<number, string>(Object.entries(Kind).map(([name, kind]) => [kind, name]));

export async function serve(t: TestContext, server: Server | RequestListener): Promise<string> {
  const listening = typeof server === "function" ? createServer(server) : server;
  await once(listening.listen(0, "127.0.0.1"), "listening");
  t.after(() => listening.close().closeAllConnections());
  return `http://127.0.0.1:${(listening.address() as AddressInfo).port}`;
}

type Note = { mark: number; token: Token }[];
type Received = StampedEvent & { attrs: string };

/** A stand-in for a node's drainer, which takes a ring's records one after the other. */
export class FakeNode {
  url = "";
  token = "";
  secret = "";
  /** It answers as a node of an earlier release does. */
  earlier = false;
  /** Chooses each event's result; undefined is silence, and it is asked again later unless it takes or refuses it. */
  policy: (event: StampedEvent) => number | undefined = () => Result.acked;
  readonly events: Received[] = [];
  /** The marks that filters have listed, by entity. */
  readonly filters = new Map<string, Set<string>>();
  /** The kinds of the frames and records that have come. */
  readonly frames: string[] = [];
  dropped = 0;
  retainMs = 0;
  /** The notes that have been stored, by their references' sources. */
  readonly notes = new Map<string, Note>();
  questions = 0;
  /** The dialled lines whose last record was no end. */
  abandoned = 0;
  readonly #writers = new Map<string, Duplex>();
  readonly #asked = new Map<number, (note: Note | undefined) => void>();
  #down = false;
  readonly #sockets: Duplex[] = [];

  static async start(t: TestContext, id = 1): Promise<FakeNode> {
    const node = new FakeNode();
    const server = createServer().on("upgrade", (request, socket) => {
      socket.on("error", () => {});
      const allowed = !node.token || request.headers.authorization === `Bearer ${node.token}`;
      const status = !allowed ? 401 : node.#down ? 503 : node.earlier ? 400 : 101;
      if (status !== 101) return void socket.end(`HTTP/1.1 ${status} No\r\nContent-Length: 2\r\n\r\nno`);
      socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: rove-ring/1\r\n\r\n");
      node.#serve(socket, id);
    });
    node.url = await serve(t, server);
    t.after(() => node.setDown(true));
    return node;
  }

  setDown(down: boolean): void {
    this.#down = down;
    for (const socket of this.#sockets.splice(0)) socket.destroy();
  }

  /** Stops reading, or goes on. */
  setFrozen(frozen: boolean): void {
    for (const socket of this.#sockets) socket[frozen ? "pause" : "resume"]();
  }

  /** Takes the rings in a directory as they appear. */
  drain(t: TestContext, directory: string): void {
    const known = new Set<string>();
    const timer = setInterval(() => {
      for (const name of readdirSync(directory).filter((one) => one.endsWith(".ring") && !known.has(one))) {
        const path = `${directory}/${name}`;
        known.add(name);
        const [fd, socket] = [openSync(path, "r+"), createConnection(path.replace(/ring$/, "sock"))];
        this.#serve(
          socket.on("error", () => {}),
          1,
          { read: () => readFileSync(path), store: (data) => writeSync(fd, data, 0, data.length, 64) },
        );
      }
    }, 2);
    t.after(() => clearInterval(timer));
  }

  #serve(socket: Duplex, id: number, file?: { read(): Buffer; store(progress: Buffer): void }): void {
    this.#sockets.push(socket);
    const send = (kind: number, ...parts: Buffer[]): unknown => socket.write(encodeFrame(kind, parts));
    const [frames, waiting, adopted] = [new FrameReader(), [] as RingRecord[], [] as Buffer[]];
    let [reading, counts, settled, last, busy] = [undefined as Reading | undefined, [0, 0], 0, 0, false];
    const open = (header: Buffer): void => {
      reading = new Reading(header);
      settled = reading.position;
      counts = [32, 48].map((offset) => Number(header.readBigUInt64LE(192 + offset)));
    };
    const advance = async (): Promise<void> => {
      if (file && reading) waiting.push(...reading.addFile(file.read()));
      if (busy || !reading) return;
      const settledBefore = settled;
      for (busy = true; waiting.length > 0; settled = waiting.shift()!.end) {
        const result = await this.#take(waiting[0]!);
        if (result !== Result.acked && result !== Result.refused) break;
        const { kind, payload } = waiting[0]!;
        last = kind;
        if (kind === Kind.events && !decodeEvent(payload).dropped) counts[result === Result.acked ? 0 : 1]!++;
        if (result === Result.refused) send(Kind.problem, Buffer.from("\x02the node refused an event"));
        else if (kind === Kind.events && reading.wantsAcks) send(Kind.acked, payload);
      }
      busy = false;
      const [progress, [acked = 0, refused = 0]] = [Buffer.alloc(128), counts];
      const numbers = [settled, settled, reading.position, reading.position + (2 << 20), acked, 0, refused, refused];
      numbers.forEach((number, i) => progress.writeBigUInt64LE(BigInt(number), 8 * i));
      file?.store(progress);
      if (waiting.length === 0) send(adopted.length > 0 ? Kind.delivered : Kind.progress, progress);
      else if (!file && adopted.length === 0 && settled > settledBefore) {
        send(Kind.progress, progress); // as a drainer does, which then tries again by itself
        await advance();
      }
    };
    send(Kind.secret, Buffer.from(this.secret));
    send(Kind.hello, new Writer().uint(id).uint(this.retainMs).bytes());
    if (file) open(file.read());
    void advance();
    socket.on("end", () => socket.end());
    socket.on("close", () => (file ? advance().catch(() => {}) : (this.abandoned += last === Kind.end ? 0 : 1)));
    socket.on("data", (chunk: Buffer) => {
      for (const { kind, payload } of frames.push(chunk)) {
        this.frames.push(KIND_NAMES.get(kind)!);
        if (kind === Kind.open) open(payload.subarray(0, 4096));
        if (kind === Kind.open && payload.length > 4096) send(Kind.look);
        if (kind === Kind.writer) this.#writers.set(payload.toString(), socket);
        if (kind === Kind.replies) this.#takeReplies(new Reader(payload));
        if (kind === Kind.bytes) {
          const reader = new Reader(payload);
          const [time, start] = [reader.uint(), reader.uint()];
          waiting.push(...reading!.add(start, payload.subarray(new Writer().uint(time).uint(start).length)));
        }
        if (kind === Kind.file && adopted.push(payload) && payload.length === 0) {
          open(Buffer.concat(adopted));
          waiting.push(...reading!.addFile(Buffer.concat(adopted)));
        }
      }
      advance().catch(() => socket.destroy()); // the writer has removed its file
    });
  }

  /** Asks a reference's writer, and then the store. Unlike a real node, it holds the event's answer back meanwhile. */
  async ask({ source, seq }: EventID, entity: string, key: string): Promise<Note | undefined> {
    const [, writer, call] = source.split("?") as [string, string, string];
    for (let tries = 0; tries < 500 && !this.notes.has(source); tries++) {
      const [socket, id] = [this.#writers.get(writer), ++this.questions];
      const question = new Writer().uint(id).text(writer).uint(Number(call)).uint(seq).text(entity).text(key);
      socket?.write(encodeFrame(Kind.questions, [question.bytes()]));
      const reply = new Promise<Note | undefined>((resolve) => this.#asked.set(id, resolve));
      const note = await Promise.race([reply, sleep(20 + tries / 10, undefined, { ref: false })]);
      if (note) return note;
    }
    return this.notes.get(source);
  }

  /** Replaces an event's references with what their notes say. */
  async #resolve(event: Received): Promise<void> {
    const [sure, maybe, seen] = [[] as EventID[], [] as EventID[], new Set<string>()];
    const walk = async (ids: readonly EventID[], into: EventID[]): Promise<void> => {
      for (const id of ids) {
        if (id.source.startsWith("?lost:")) continue; // a cause, which comes beside LOST
        const name = `${id.source} ${id.seq} ${into === sure}`;
        if (!isReference(id)) into.push(id);
        if (!isReference(id) || seen.has(name)) continue;
        seen.add(name);
        for (const { mark, token } of (await this.ask(id, event.entity, event.key)) ?? [
          { mark: 0, token: Token.lost },
        ]) {
          await walk(token.clock(event.entity, event.key).latest, mark === id.seq ? into : maybe);
        }
      }
    };
    await walk(event.after, sure);
    const covered = (id: EventID): boolean =>
      [event, ...sure].some((by) => by.source === id.source && by.seq >= id.seq);
    const after = sure.filter((id) => id.source !== event.source);
    this.events.push({ ...event, after: maybe.every(covered) ? after : [...after, LOST] });
  }

  #takeFilter(payload: Buffer): void {
    const reader = new Reader(payload);
    const entity = reader.text();
    const marks = this.filters.get(entity) ?? new Set();
    for (let at = 1 + Buffer.byteLength(entity); at < payload.length;) {
      const head = new Reader(payload.subarray(at));
      const [bucket, length] = [head.uint(), head.uint()];
      at += new Writer().uint(bucket).uint(length).bytes().length;
      for (const end = at + length; at < end; at += 4) marks.add(`${bucket} ${payload.readUInt32BE(at)}`);
    }
    this.filters.set(entity, marks);
  }

  suspects(entity: string, key: string): boolean {
    const { bucket, fingerprint } = markOf(entity, key);
    return this.filters.get(entity)?.has(`${bucket} ${fingerprint}`) ?? false;
  }

  #takeReplies(reader: Reader): void {
    while (!reader.done) {
      const [id, state, note] = [reader.uint(), reader.uint(), readNote(reader)];
      if (state !== State.unknown) this.#asked.get(id)?.(note);
    }
  }

  async #take({ kind, payload }: Frame): Promise<number | undefined> {
    const reader = new Reader(payload);
    this.frames.push(KIND_NAMES.get(kind)!);
    if (kind === Kind.drops) this.dropped += reader.uint();
    if (kind === Kind.filter) this.#takeFilter(payload);
    for (const writer = kind === Kind.notes && reader.text(); writer && !reader.done;) {
      const [first, count, note] = [reader.uint(), reader.uint(), readNote(reader)];
      for (let call = first; call < first + count; call++) this.notes.set(`?${writer}?${call}`, note);
    }
    if (kind !== Kind.events) return Result.acked;
    const head = decodeEvent(payload);
    const event = { ...head, attrs: new Reader(payload.subarray(encodeEvent(head, "").length - 1)).text() };
    const result = this.policy(event);
    if (result === Result.acked && event.after.some(isReference)) await this.#resolve(event);
    else if (result === Result.acked) this.events.push(event);
    return result;
  }

  /** The sorted types of the events before the key's first of a type. One that has not arrived, or any doubt, shows as "missing". */
  past(key: string, type: string): string[] {
    const events = this.events.filter((e) => e.key === key && !e.dropped);
    const found = new Set([events.find((e) => e.type === type)]);
    for (const event of found) {
      for (const id of event ? [...event.after, { source: event.source, seq: event.seq - 1 }] : []) {
        if (id.seq > 0) found.add(events.find((e) => e.source === id.source && e.seq === id.seq));
      }
    }
    return Array.from(found, (e) => e?.type ?? "missing")
      .slice(1)
      .toSorted();
  }
}

function readNote(r: Reader): Note {
  return Array.from({ length: r.uint() }, () => ({ mark: r.uint(), token: Token.parse(r.text()) }));
}

/** A client that ends with the test, with a record of its errors. */
export function connect(t: TestContext, nodes: FakeNode[], options: Options = {}): Client & { errors: RoveError[] } {
  const errors: RoveError[] = [];
  const client = new Client({
    nodes: nodes.map((node) => node.url),
    onError: (error) => errors.push(error),
    ...options,
  });
  t.after(() => client.close(1).catch(() => {}));
  return Object.assign(client, { errors });
}

export async function eventually(done: () => boolean): Promise<void> {
  for (const deadline = Date.now() + 30_000; !done(); await sleep(10)) {
    if (Date.now() > deadline) throw new Error(`gave up waiting for ${done}`);
  }
}
