// A process that exits runs no callbacks, nor does a pool's idle worker. If no drainer reads their rings, a thread holds their sockets.
import { performance } from "node:perf_hooks";
import { MessageChannel, type MessagePort, receiveMessageOnPort, Worker } from "node:worker_threads";
import { pause } from "./exit.js";
import { Kind } from "./frames.js";
import { type Line, refusal, type Socket } from "./line.js";

/** It is text, so that a bundler can't lose it. It posts a socket's bytes, or null for a write that is done, and then why there are no more. */
const PROGRAM = `
const { parentPort, workerData } = require("node:worker_threads");
require("node:http");
Atomics.store(workerData, 0, 1);
const refuses = (stem) => new Promise((done) => {
  const probe = require("node:net").connect(stem + ".sock", () => [probe.destroy(), done(false)]);
  probe.on("error", ({ code }) => done(code === "ECONNREFUSED"));
});
const stamp = (rest) => {
  const time = [];
  for (let left = process.hrtime.bigint() / 1000n; left > 0n; left >>= 7n) time.push(Number(left & 127n) | (left > 127n ? 128 : 0));
  const frame = Buffer.from([0, 0, 0, 0, ${Kind.poll}, ...time, ...rest]);
  frame.writeUInt32LE(time.length + rest.length);
  return frame;
};
parentPort.on("message", async ({ port, url, options, stems }) => {
  const post = (message) => port.postMessage(message);
  if (stems) {
    const found = [];
    for (const stem of stems) if (await refuses(stem)) found.push(stem);
    return post(found);
  }
  const request = require("node:" + url.split(":")[0]).get(url, options);
  request.on("error", ({ message }) => post(message));
  request.on("response", ({ statusCode }) => post(statusCode));
  port.on("close", () => request.destroy());
  request.on("upgrade", (_, socket, head) => {
    post(head);
    socket.setNoDelay().on("data", post).on("error", () => {}).on("close", () => post("it closed the line"));
    port.on("message", ({ data, poll, tell }) => socket.write(data ?? stamp(poll), () => tell && post(null)));
    port.on("close", () => socket.destroy());
  });
});`;

let thread: Worker | undefined;
const started = new Int32Array(new SharedArrayBuffer(4));

/** That takes seconds on a swamped machine, for which no node is to blame. */
export function courierIsStarting(): boolean {
  return !!thread && Atomics.load(started, 0) === 0;
}

/** Gives the thread a job, and returns where it answers, unless the process may start none. */
function hire(job: object): MessagePort | undefined {
  try {
    const env = { ...process.env, NODE_OPTIONS: "" }; // which may preload the program's own modules
    thread ??= new Worker(PROGRAM, { eval: true, workerData: started, execArgv: [], env }).on("error", () => {});
    thread.unref();
    const { port1: port, port2 } = new MessageChannel();
    thread.postMessage({ port: port2, ...job }, [port2]);
    return port;
  } catch {
    return undefined;
  }
}

/** Those rings whose sockets are found to refuse by a deadline. It blocks. */
export function refusingAmong(stems: string[], deadline: number): string[] {
  const port = stems.length > 0 && hire({ stems });
  while (port && performance.now() < deadline) {
    const found = receiveMessageOnPort(port)?.message as string[] | undefined;
    if (found) return found;
    pause(1);
  }
  return [];
}

/** A socket for a line, which may be written at once. It is undefined if the process may start no thread. */
export function courierFor(line: Line, request: object): Socket | undefined {
  const port = hire(request);
  if (!port) return undefined;
  const writes: (() => void)[] = [];
  const take = (message: Uint8Array | string | number | null): void => {
    if (message === null) writes.shift()!();
    else if (typeof message === "object") line.read(Buffer.from(message));
    else line.fail(typeof message === "number" ? refusal(message) : message);
  };
  port.on("message", take).unref();
  return {
    writableLength: 0,
    write: (data, done) => port.postMessage({ data: new Uint8Array(data), tell: done && writes.push(done) }, []),
    poll: (rest) => port.postMessage({ poll: new Uint8Array(rest) }, []),
    destroy: () => port.close(),
    catchUp: () => {
      for (let news; (news = receiveMessageOnPort(port));) take(news.message);
    },
  };
}
