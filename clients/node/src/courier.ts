// A process that exits runs no callbacks, nor does a pool's idle worker. If no drainer reads their rings, a thread holds their sockets.
import { performance } from "node:perf_hooks";
import { MessageChannel, type MessagePort, receiveMessageOnPort, Worker } from "node:worker_threads";
import { pause } from "./exit.js";
import { type Line, refusal, type Socket } from "./line.js";

/** It is text, so that a bundler can't lose it. It posts a socket's bytes, and then why there are no more. */
const PROGRAM = `
const { parentPort, workerData } = require("node:worker_threads");
require("node:http");
Atomics.store(workerData, 0, 1);
const refuses = (stem) => new Promise((done) => {
  const probe = require("node:net").connect(stem + ".sock", () => [probe.destroy(), done(false)]);
  probe.on("error", ({ code }) => done(code === "ECONNREFUSED"));
});
parentPort.on("message", async ({ port, url, options, stems }) => {
  const post = (message) => port.postMessage(message);
  if (stems) return post(await Promise.all(stems.map(refuses)));
  const request = require("node:" + url.split(":")[0]).get(url, options);
  request.on("error", ({ message }) => post(message));
  request.on("response", ({ statusCode }) => post(statusCode));
  port.on("close", () => request.destroy());
  request.on("upgrade", (_, socket, head) => {
    post(head);
    socket.setNoDelay().on("data", post).on("error", () => {}).on("close", () => post("it closed the line"));
    port.on("message", (data) => socket.write(data)).on("close", () => socket.destroy());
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
  } catch {
    return undefined;
  }
  const { port1: port, port2 } = new MessageChannel();
  thread.postMessage({ port: port2, ...job }, [port2]);
  return port;
}

/** Those rings whose writers are found dead by a deadline. It blocks. */
export function deadAmong(stems: string[], deadline: number): string[] {
  const port = stems.length > 0 && hire({ stems });
  while (port && performance.now() < deadline) {
    const dead = receiveMessageOnPort(port)?.message as boolean[] | undefined;
    if (dead) return stems.filter((_, i) => dead[i]);
    pause(1);
  }
  return [];
}

/** A socket for a line, which may be written at once. It is undefined if the process may start no thread. */
export function courierFor(line: Line, request: object): Socket | undefined {
  const port = hire(request);
  if (!port) return undefined;
  const take = (message: Uint8Array | string | number): void => {
    if (typeof message === "object") line.read(Buffer.from(message));
    else line.fail(typeof message === "number" ? refusal(message) : message);
  };
  port.on("message", take).unref();
  return {
    writableLength: 0,
    write: (data) => port.postMessage(Uint8Array.from(data), []),
    destroy: () => port.close(),
    catchUp: () => {
      for (let news; (news = receiveMessageOnPort(port));) take(news.message);
    },
  };
}
