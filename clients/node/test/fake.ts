import { once } from "node:events";
import { createServer, type RequestListener, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import type { Duplex } from "node:stream";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Reader, Writer } from "../src/bytes.js";
import { filterBits } from "../src/filter.js";
import { encodeFrame, type Frame, FrameReader, Kind, Result, type StampedEvent } from "../src/frames.js";
import { Client, type Options, type RoveError } from "../src/index.js";

const KIND_NAMES = new Map<number, string>(Object.entries(Kind).map(([name, kind]) => [kind, name]));

export async function serve(t: TestContext, server: Server | RequestListener): Promise<string> {
  const listening = typeof server === "function" ? createServer(server) : server;
  await once(listening.listen(0, "127.0.0.1"), "listening");
  t.after(() => listening.close().closeAllConnections());
  return `http://127.0.0.1:${(listening.address() as AddressInfo).port}`;
}

/** A stand-in for a node's stream endpoint. */
export class FakeNode {
  url = "";
  token = "";
  secret = "";
  /** Chooses each event's result; undefined is silence. */
  policy: (event: StampedEvent) => number | undefined = () => Result.acked;
  readonly events: (StampedEvent & { attrs: string })[] = [];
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
    socket.write(`Rove-Context-Secret: ${this.secret}\r\n\r\n`);
    socket.write(encodeFrame(Kind.hello, [new Writer().uint(id).uint(this.retainMs).bytes(), this.helloRest.bytes()]));
    socket.write(
      encodeFrame(
        Kind.deciding,
        this.deciding.map((type) => new Writer().text(type).bytes()),
      ),
    );
    const frames = new FrameReader();
    let next = 0;
    socket.on("data", (chunk: Buffer) => {
      const answers = new Writer();
      for (const result of frames.push(chunk).flatMap((frame) => this.#take(frame))) {
        if (result !== undefined) answers.uint(next).uint(1).uint(result);
        if (result === Result.refused) answers.text("the policy says so");
        next++;
      }
      if (answers.length === 0) return;
      const write = (): boolean => socket.write(encodeFrame(Kind.answers, [answers.bytes()]));
      if (this.delayMs > 0) setTimeout(write, this.delayMs);
      else write();
    });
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
    const { bucket, fingerprint } = filterBits(entity, key);
    return this.filters.get(entity)?.has(`${bucket} ${fingerprint}`) ?? false;
  }

  #take({ kind, payload }: Frame): (number | undefined)[] {
    const reader = new Reader(payload);
    this.frames.push(kind === Kind.deferral ? `deferral ${payload[0]}` : KIND_NAMES.get(kind)!);
    if (kind === Kind.deferral || kind === Kind.awaited) return [];
    if (kind === Kind.drops) this.dropped += reader.uint();
    if (kind === Kind.splitFilter) this.#takeFilter(payload);
    if (kind !== Kind.events) return [Result.acked];
    const results = [];
    while (!reader.done) {
      const event = readEvent(reader);
      const result = this.policy(event);
      if (result === Result.acked) this.events.push(event);
      results.push(result);
    }
    return results;
  }

  /** The sorted types of the events before the key's first of a type. One that has not arrived shows as "missing". */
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

function readEvent(r: Reader): StampedEvent & { attrs: string } {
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
