import http, { type IncomingHttpHeaders } from "node:http";
import https from "node:https";
import { decodeDeciding, decodeHello, encodeFrame, type Frame, FrameReader, type Hello, Kind } from "./frames.js";
import type { Settings } from "./options.js";

/** What a connection needs of a socket. */
export interface Socket {
  readonly destroyed: boolean;
  readonly writableLength: number;
  write(data: Buffer): unknown;
  destroy(): unknown;
}

/** The request that opens a stream to a node. */
export function upgradeFor(node: URL, { token, tls }: Settings): { url: string; options: https.RequestOptions } {
  const headers = {
    connection: "Upgrade",
    upgrade: "rove-stream/1",
    "rove-deciding": "1",
    "rove-notes": "1",
    ...(token && { authorization: `Bearer ${token}` }),
  };
  const url = new URL(`${node.pathname.replace(/\/$/, "")}/v1/stream`, node);
  return { url: url.href, options: { ...tls, headers, agent: false } };
}

/** An open stream to a node. It does not keep the process alive. */
export class Connection {
  hello: Hello = { node: 0, retainMs: 0 };
  /** The event types that can decide a verdict, as the node last told them. */
  deciding: ReadonlySet<string> = new Set();
  onFrame: (frame: Frame) => void;
  /** Resolves with the cause once the stream has ended. */
  readonly ended: Promise<Error>;
  #onEnd!: (cause: Error) => void;
  readonly #frames = new FrameReader();
  #unwritten: Buffer[] = [];

  constructor(
    readonly socket: Socket,
    headers: IncomingHttpHeaders,
    { sealer }: Settings,
    onHello: () => void,
  ) {
    if (headers["rove-context-secret"]) sealer.takeClusterSecret(String(headers["rove-context-secret"]));
    this.ended = new Promise((resolve) => (this.#onEnd = resolve));
    this.onFrame = (frame) => {
      if (!headers["rove-notes"]) throw new Error("it is of an earlier release: upgrade the nodes first");
      this.hello = decodeHello(frame);
      onHello();
    };
  }

  read(chunk: Buffer): void {
    try {
      for (const frame of this.#frames.push(chunk)) {
        if (frame.kind === Kind.deciding) this.deciding = decodeDeciding(frame.payload);
        else this.onFrame(frame);
      }
    } catch (error) {
      this.end((error as Error).message);
    }
  }

  /** Adds a frame to those that `flush` sends. */
  write(kind: number, parts: readonly Buffer[] = []): void {
    this.#unwritten.push(encodeFrame(kind, parts));
  }

  flush(): void {
    const frames = this.#unwritten.splice(0);
    if (frames.length > 0 && !this.socket.destroyed) this.socket.write(Buffer.concat(frames));
  }

  /** The farewell tells the node that no event is lost with the stream. */
  end(cause: string, farewell = true): void {
    if (farewell) this.write(Kind.farewell);
    this.flush();
    this.socket.destroy();
    this.#onEnd(new Error(cause));
  }

  /** Opens a stream and waits for the node's hello, for at most `timeoutMs`. Until then it keeps the process alive. */
  static open(node: URL, settings: Settings, timeoutMs: number, signal?: AbortSignal): Promise<Connection> {
    const { url, options } = upgradeFor(node, settings);
    return new Promise((resolve, reject) => {
      const request = (node.protocol === "https:" ? https : http).get(url, options);
      const timeout = AbortSignal.timeout(timeoutMs);
      const abort = (): void =>
        fail(new Error(timeout.aborted ? "it did not answer in time" : "the client stopped waiting for it"));
      for (const one of [timeout, signal]) one?.addEventListener("abort", abort);
      const settle = (): void => [timeout, signal].forEach((one) => one?.removeEventListener("abort", abort));
      const fail = (error: Error): void => {
        settle();
        reject(error);
        request.destroy().socket?.destroy();
      };
      request.on("error", fail);
      request.on("response", (response) => {
        const refused = (body = ""): void =>
          fail(new Error(`the node answered ${response.statusCode}: ${JSON.stringify(body.trim().slice(0, 512))}`));
        response.setEncoding("utf8").on("error", fail).on("data", refused).on("end", refused);
      });
      request.on("upgrade", (response, socket, head) => {
        const connection = new Connection(socket, response.headers, settings, () => {
          settle();
          socket.unref();
          resolve(connection);
        });
        void connection.ended.then(fail);
        socket.on("error", (error) => connection.end(error.message, false));
        socket.on("close", () => connection.end("it closed the stream", false));
        socket.setNoDelay().on("data", (chunk: Buffer) => connection.read(chunk));
        connection.read(head);
      });
    });
  }
}
