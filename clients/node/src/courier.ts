// A process that exits runs no callbacks, nor does a pool's idle worker. If no drainer reads their rings, a thread holds their sockets.
import { MessageChannel, receiveMessageOnPort, Worker } from "node:worker_threads";
import { type Line, refusal, type Socket } from "./line.js";

/** It is text, so that a bundler can't lose it. It posts a socket's bytes, and then why there are no more. */
const PROGRAM = `
const { parentPort, workerData } = require("node:worker_threads");
require("node:http");
Atomics.store(workerData, 0, 1);
parentPort.on("message", ({ port, url, options }) => {
  const post = (message) => port.postMessage(message);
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

/** A socket for a line, which may be written at once. It is undefined if the process may start no thread. */
export function courierFor(line: Line, request: object): Socket | undefined {
  try {
    const env = { ...process.env, NODE_OPTIONS: "" }; // which may preload the program's own modules
    thread ??= new Worker(PROGRAM, { eval: true, workerData: started, execArgv: [], env }).on("error", () => {});
    thread.unref();
  } catch {
    return undefined;
  }
  const { port1: port, port2 } = new MessageChannel();
  thread.postMessage({ port: port2, ...request }, [port2]);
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
