import { once } from "node:events";
import { createServer, type RequestListener, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import type { Duplex } from "node:stream";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Reader, Writer } from "../src/bytes.js";
import { type EventID, isReference, LOST } from "../src/clock.js";
import { markOf } from "../src/filter.js";
import { encodeFrame, type Frame, FrameReader, Kind, Result, type StampedEvent, State } from "../src/frames.js";
import { Client, type Options, type RoveError, Token } from "../src/index.js";

const KIND_NAMES = new Map<number, string>(Object.entries(Kind).map(([name, kind]) => [kind, name]));

export async function serve(t: TestContext, server: Server | RequestListener): Promise<string> {
  const listening = typeof server === "function" ? createServer(server) : server;
  await once(listening.listen(0, "127.0.0.1"), "listening");
  t.after(() => listening.close().closeAllConnections());
  return `http://127.0.0.1:${(listening.address() as AddressInfo).port}`;
}

type Note = { mark: number; token: Token }[];
type Received = StampedEvent & { attrs: string };

/** A stand-in for a node's stream endpoint. */
export class FakeNode {
  url = "";
  token = "";
  secret = "";
  /** It answers as a node of an earlier release does. */
  earlier = false;
  /** Chooses each event's result; undefined is silence. */
  policy: (event: StampedEvent) => number | undefined = () => Result.acked;
  readonly events: Received[] = [];
  /** The marks that filters have listed, by entity. */
  readonly filters = new Map<string, Set<string>>();
  /** The kinds of the frames that have come. */
  readonly frames: string[] = [];
  dropped = 0;
  retainMs = 0;
  /** What follows in its hello. */
  helloRest = new Writer();
  delayMs = 0;
  deciding: string[] = [];
  /** The notes that have been stored, by their references' sources. */
  readonly notes = new Map<string, Note>();
  questions = 0;
  /** The streams that have ended with no farewell. */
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
      if (node.#down || !allowed) socket.end(`HTTP/1.1 ${allowed ? 503 : 401} No\r\nContent-Length: 2\r\n\r\nno`);
      else node.#accept(socket, id);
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

  #accept(socket: Duplex, id: number): void {
    this.#sockets.push(socket);
    socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: rove-stream/1\r\n");
    socket.write(`${this.earlier ? "" : "Rove-Notes: 1\r\n"}Rove-Context-Secret: ${this.secret}\r\n\r\n`);
    socket.write(encodeFrame(Kind.hello, [new Writer().uint(id).uint(this.retainMs).bytes(), this.helloRest.bytes()]));
    socket.write(
      encodeFrame(
        Kind.deciding,
        this.deciding.map((type) => new Writer().text(type).bytes()),
      ),
    );
    const frames = new FrameReader();
    let [next, farewell] = [0, false];
    socket.on("end", () => socket.end()).on("close", () => (this.abandoned += farewell ? 0 : 1));
    const answer = (number: number, result: number | undefined): void => {
      if (result === undefined) return;
      const data = new Writer().uint(number).uint(1).uint(result);
      if (result === Result.refused) data.text("the policy says so");
      const write = (): boolean => socket.write(encodeFrame(Kind.answers, [data.bytes()]));
      if (this.delayMs > 0) setTimeout(write, this.delayMs);
      else write();
    };
    socket.on("data", (chunk: Buffer) => {
      socket.cork();
      for (const frame of frames.push(chunk)) {
        farewell = frame.kind === Kind.farewell;
        if (frame.kind === Kind.writer) this.#writers.set(frame.payload.toString(), socket);
        for (const result of this.#take(frame)) {
          const number = next++;
          if (result instanceof Promise) void result.then(() => answer(number, Result.acked));
          else answer(number, result);
        }
      }
      socket.uncork();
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

  #take({ kind, payload }: Frame): (number | undefined | Promise<void>)[] {
    const reader = new Reader(payload);
    this.frames.push(kind === Kind.deferral ? `deferral ${payload[0]}` : KIND_NAMES.get(kind)!);
    if (kind === Kind.drops) this.dropped += reader.uint();
    if (kind === Kind.splitFilter) this.#takeFilter(payload);
    for (const writer = kind === Kind.notes && reader.text(); writer && !reader.done;) {
      const [first, count, note] = [reader.uint(), reader.uint(), readNote(reader)];
      for (let call = first; call < first + count; call++) this.notes.set(`?${writer}?${call}`, note);
    }
    if (kind === Kind.drops || kind === Kind.filter || kind === Kind.splitFilter || kind === Kind.notes)
      return [Result.acked];
    const results = [];
    while (kind === Kind.replies && !reader.done) {
      const [id, state, note] = [reader.uint(), reader.uint(), readNote(reader)];
      if (state !== State.unknown) this.#asked.get(id)?.(note);
    }
    while (kind === Kind.events && !reader.done) {
      const event = readEvent(reader);
      const result = this.policy(event);
      const asks = result === Result.acked && event.after.some(isReference);
      if (result === Result.acked && !asks) this.events.push(event);
      results.push(asks ? this.#resolve(event) : result);
    }
    return results;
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

function readEvent(r: Reader): Received {
  const flags = r.uint();
  const head = { entity: r.text(), key: r.text(), source: r.text(), seq: r.uint(), type: r.text(), hint: r.uint() };
  const after = Array.from({ length: r.uint() }, () => ({ source: r.text(), seq: r.uint() }));
  return { ...head, after, attrs: r.text(), dropped: (flags & 1) > 0, resumes: (flags & 2) > 0 };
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
