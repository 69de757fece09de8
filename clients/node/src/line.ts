import http from "node:http";
import https from "node:https";
import type { Duplex } from "node:stream";
import { uints } from "./bytes.js";
import { encodeFrame, type Frame, FrameReader, Kind } from "./frames.js";
import type { Settings } from "./options.js";
import { now } from "./ring.js";

/** What a line needs of its socket. */
export interface Socket {
  readonly writableLength: number;
  write(data: Buffer, done?: () => void): unknown;
  /** Writes a poll whose time it reads only then, if it may have to wait for its connection. */
  poll?(rest: Buffer): void;
  destroy(): unknown;
  /** Passes on what has come, if that needs no event loop. */
  catchUp?(): void;
}

/** Whoever keeps lines. It hears nothing of one that it has closed. */
export interface Keeper {
  opened(line: Line): void;
  received(line: Line, frames: Frame[]): void;
  failed(line: Line, cause: string): void;
}

/** The request that opens a line to a node. */
export function upgradeFor(node: URL, { token, tls }: Settings): { url: string; options: https.RequestOptions } {
  const headers = { connection: "Upgrade", upgrade: "rove-ring/1", ...(token && { authorization: `Bearer ${token}` }) };
  const url = new URL(`${node.pathname.replace(/\/$/, "")}/v1/stream`, node);
  return { url: url.href, options: { ...tls, headers, agent: false } };
}

export function refusal(status: number | undefined, body = ""): string {
  const advice = status === 400 ? "; if it is of an earlier release, upgrade the nodes first" : "";
  return `the node answered ${status}: ${JSON.stringify(body.trim().slice(0, 512))}${advice}`;
}

/** A connection to a drainer. It keeps the process alive only while it is being dialled. */
export class Line {
  /** It is there once frames may be written. */
  socket: Socket | undefined;
  /** For how many milliseconds an answer has been owed. */
  waited: number | undefined;
  /** Positions in the ring. */
  sent = 0;
  room = 0;
  want = 0;
  #request: http.ClientRequest | undefined;
  #closed = false;
  readonly #frames = new FrameReader();
  readonly #unwritten: Buffer[] = [];

  /** A dialled line has the index of its URL. */
  constructor(
    private readonly keeper: Keeper,
    readonly index?: number,
  ) {}

  dial(node: URL, settings: Settings): void {
    const { url, options } = upgradeFor(node, settings);
    const request = (this.#request = (node.protocol === "https:" ? https : http).get(url, options));
    request.on("error", ({ message }) => this.fail(message));
    request.on("response", (response) => {
      const refused = (body: unknown = ""): void => this.fail(refusal(response.statusCode, String(body)));
      response.on("error", refused).on("data", refused).on("end", refused);
    });
    request.on("upgrade", (_, socket, head) => {
      this.attach(socket.setNoDelay().unref());
      this.keeper.opened(this);
      this.read(head);
    });
  }

  attach(socket: Duplex): void {
    this.socket = socket;
    socket.on("error", ({ message }) => this.fail(message));
    socket.on("close", () => this.fail("it closed the line")).on("data", (chunk: Buffer) => this.read(chunk));
  }

  read(chunk: Buffer): void {
    try {
      if (!this.#closed) this.keeper.received(this, this.#frames.push(chunk));
    } catch (error) {
      this.fail((error as Error).message);
    }
  }

  fail(cause: string): void {
    if (!this.#closed) this.keeper.failed(this, cause);
  }

  /** Adds a frame to those that `flush` sends. */
  write(kind: number, ...parts: Buffer[]): void {
    this.#unwritten.push(encodeFrame(kind, parts));
  }

  /** Adds a poll, given what follows its time. */
  poll(rest: Buffer): void {
    if (!this.socket?.poll) return this.write(Kind.poll, uints(now()), rest);
    this.flush();
    this.socket.poll(rest);
  }

  flush(done?: () => void): void {
    const frames = this.#unwritten.splice(0);
    if (frames.length > 0) this.socket?.write(frames.length > 1 ? Buffer.concat(frames) : frames[0]!, done);
  }

  close(): void {
    this.#closed = true;
    this.#request?.destroy();
    this.socket?.destroy();
  }
}
