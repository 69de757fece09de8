// A process that is exiting runs no callbacks, so a thread does its I/O while it blocks.
import type { IncomingHttpHeaders } from "node:http";
import { performance } from "node:perf_hooks";
import { MessageChannel, type MessagePort, receiveMessageOnPort, Worker } from "node:worker_threads";
import { Connection, type Socket, upgradeFor } from "./connection.js";
import { pause } from "./exit.js";
import { Link, MIN_TIMEOUT_MS, type Shared, TICK_MS } from "./link.js";
import { RoveError } from "./options.js";

const PAUSE_MS = 50;
/** The longest wait for the thread to start. */
const START_MS = 10_000;

/** It is text, so that a bundler can't lose it. It posts the answer's headers and then bytes, or why it has none, and null. */
const PROGRAM = `
const { parentPort, workerData: { bell, modules } } = require("node:worker_threads");
const ring = () => [Atomics.add(bell, 0, 1), Atomics.notify(bell, 0)];
for (const name of modules) require(name);
setImmediate(ring);
parentPort.on("message", ({ port, url, options }) => {
  const post = (message) => [port.postMessage(message), ring()];
  const end = () => post(null);
  const fail = (cause) => [post(cause), end()];
  const request = require("node:" + url.split(":")[0]).get(url, options);
  request.on("error", ({ message }) => fail(message));
  request.on("response", ({ statusCode }) => fail("the node answered " + statusCode));
  port.on("close", () => request.destroy());
  request.on("upgrade", ({ headers }, socket, head) => {
    [headers, head].forEach(post);
    socket.setNoDelay().on("data", post).on("error", end).on("close", end);
    port.on("message", (data) => (data ? socket.write(data) : socket.end(end)));
  });
});`;

let thread: { worker: Worker; bell: Int32Array } | undefined;

/** Returns how long it took until the thread was ready to dial. */
function startThread(nodes: readonly URL[]): number {
  const began = performance.now();
  const bell = new Int32Array(new SharedArrayBuffer(4));
  const workerData = { bell, modules: nodes.map((node) => `node:${node.protocol.slice(0, -1)}`) };
  const env = { ...process.env, NODE_OPTIONS: "" }; // which may preload the program's own modules
  thread = { worker: new Worker(PROGRAM, { eval: true, workerData, execArgv: [], env }), bell };
  Atomics.wait(bell, 0, 0, START_MS);
  return performance.now() - began;
}

/** A socket whose reads block. */
class BlockingSocket implements Socket {
  destroyed = false;
  readonly writableLength = 0;
  readonly #port: MessagePort;
  #written = false;

  constructor(request: object) {
    const { port1, port2 } = new MessageChannel();
    thread!.worker.postMessage({ port: port2, ...request }, [port2]);
    this.#port = port1;
  }

  /** The thread's next message, or undefined if there is none by the deadline. */
  read(deadline: number): unknown {
    for (;;) {
      const [rung, received] = [Atomics.load(thread!.bell, 0), receiveMessageOnPort(this.#port)];
      if (received?.message === null) this.destroyed = true;
      if (received || performance.now() >= deadline) return received?.message;
      Atomics.wait(thread!.bell, 0, rung, deadline - performance.now());
    }
  }

  write(data: Buffer | null): void {
    this.#written ||= data !== null;
    this.#port.postMessage(data && Uint8Array.from(data), []);
  }

  /** Gives what has been written a moment to leave. */
  destroy(): void {
    this.write(null);
    const deadline = performance.now() + (this.#written ? MIN_TIMEOUT_MS : PAUSE_MS);
    while (!this.destroyed && this.read(deadline));
    this.destroyed = true;
    this.#port.close();
  }
}

/** Sends a ledger's items to the nodes in turn, from the given one, until `done` or the deadline. It returns the last one tried. */
export function deliver(sender: Shared, first: number, deadline: number, done: () => boolean): number {
  const { nodes } = sender.settings;
  let [cause, index] = ["", first];
  for (let tries = 0; !done() && performance.now() < deadline; tries++) {
    if (tries >= nodes.length) pause(PAUSE_MS);
    index = (first + tries) % nodes.length;
    const node = nodes[index]!;
    let socket: BlockingSocket;
    try {
      if (!thread) deadline += startThread(nodes); // it takes seconds on a swamped machine
      socket = new BlockingSocket(upgradeFor(node, sender.settings));
    } catch {
      return index; // the process may start no thread
    }
    const patience = MIN_TIMEOUT_MS * (1 + Math.floor(tries / nodes.length));
    const answer = socket.read(Math.min(performance.now() + patience, deadline));
    if (typeof answer === "string") cause = `node ${node.host}: ${answer}`;
    if (answer && typeof answer === "object") visit(sender, socket, answer as IncomingHttpHeaders, deadline, done);
    else socket.destroy();
  }
  if (cause && !done()) sender.settings.onError(new RoveError("connection", cause));
  return index;
}

function visit(
  { ledger, settings, answerTimes }: Shared,
  socket: BlockingSocket,
  headers: IncomingHttpHeaders,
  deadline: number,
  done: () => boolean,
): void {
  let link: Link | undefined;
  const connection = new Connection(socket, headers, settings, () => {
    link = new Link(connection, { ledger, settings, answerTimes, send: () => link!.send() }, MIN_TIMEOUT_MS);
    link.activate();
    link.send();
  });
  for (let tickAt = performance.now() + TICK_MS; !socket.destroyed && !done() && performance.now() < deadline;) {
    const data = socket.read(Math.min(tickAt, deadline));
    if (data) connection.read(Buffer.from(data as Uint8Array));
    if (performance.now() < tickAt) continue;
    tickAt = performance.now() + TICK_MS;
    link?.tick();
  }
  connection.end("the process exits", done());
  link?.putBack();
}
