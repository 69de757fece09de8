import http from "node:http";
import https from "node:https";
import type { Socket } from "node:net";
import { decodeDeciding, decodeHello, type Frame, FrameReader, type Hello, Kind } from "./frames.js";
import type { Settings } from "./options.js";

/** An open stream to a node. It does not keep the process alive. */
export class Connection {
  hello: Hello = { node: 0, retainMs: 0 };
  /** The event types that can decide a verdict, as the node last told them. */
  deciding: ReadonlySet<string> = new Set();
  onFrame: (frame: Frame) => void = () => {};
  /** Resolves with the cause once the stream has ended. */
  readonly ended: Promise<Error>;
  readonly #frames = new FrameReader();

  private constructor(readonly socket: Socket) {
    this.ended = new Promise((resolve) => {
      socket.on("error", resolve).on("close", () => resolve(new Error("it closed the stream")));
    });
    socket.setNoDelay().on("data", (chunk: Buffer) => this.#read(chunk));
  }

  #read(chunk: Buffer): void {
    try {
      for (const frame of this.#frames.push(chunk)) {
        if (frame.kind === Kind.deciding) this.deciding = decodeDeciding(frame.payload);
        else this.onFrame(frame);
      }
    } catch (error) {
      this.socket.destroy(error as Error);
    }
  }

  /** Opens a stream and waits for the node's hello, for at most `timeoutMs`. */
  static open(node: URL, settings: Settings, timeoutMs: number, signal?: AbortSignal): Promise<Connection> {
    const url = new URL(`${node.pathname.replace(/\/$/, "")}/v1/stream`, node);
    const headers = {
      connection: "Upgrade",
      upgrade: "rove-stream/1",
      "rove-deciding": "1",
      ...(settings.token && { authorization: `Bearer ${settings.token}` }),
    };
    return new Promise((resolve, reject) => {
      const request = (url.protocol === "https:" ? https : http).get(url, { ...settings.tls, headers, agent: false });
      const timer = setTimeout(() => fail(new Error("it did not answer in time")), timeoutMs).unref();
      const abort = (): void => fail(new Error("the client stopped waiting for it"));
      signal?.addEventListener("abort", abort);
      const settle = (): void => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", abort);
      };
      const fail = (error: Error): void => {
        settle();
        reject(error);
        request.destroy().socket?.destroy();
      };
      request.on("error", fail).on("socket", (socket) => socket.unref());
      request.on("response", (response) => {
        const refused = (body = ""): void =>
          fail(new Error(`the node answered ${response.statusCode}: ${JSON.stringify(body.trim().slice(0, 512))}`));
        response.setEncoding("utf8").on("error", fail).on("data", refused).on("end", refused);
      });
      request.on("upgrade", (response, socket, head) => {
        const secret = response.headers["rove-context-secret"];
        if (secret) settings.sealer.takeClusterSecret(String(secret));
        const connection = new Connection(socket);
        void connection.ended.then(fail);
        connection.onFrame = (frame) => {
          connection.hello = decodeHello(frame);
          settle();
          resolve(connection);
        };
        connection.#read(head);
      });
    });
  }
}
