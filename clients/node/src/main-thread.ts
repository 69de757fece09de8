// A worker thread is not told when its process ends, and only the inspector lets it add a listener to the main thread.
import { createRequire } from "node:module";
import { BroadcastChannel, isMainThread, type MessagePort, receiveMessageOnPort } from "node:worker_threads";

/** The main thread answers at once, unless it is in a native call such as `execSync`. */
const ANSWER_MS = 2000;

/** It may run between any two steps of the main thread. It is text, so that no compiler can add to it. */
const PROGRAM = `((key, patientMs, hurriedMs) => {
  const { BroadcastChannel, getEnvironmentData, setEnvironmentData } = require("node:worker_threads");
  const process = require("node:process");
  if (!getEnvironmentData(key)) {
    const unsent = new Int32Array(new SharedArrayBuffer(4));
    let leftMs = hurriedMs;
    setEnvironmentData(key, unsent);
    process.once("beforeExit", () => (leftMs = patientMs));
    process.on("exit", () => {
      for (let count; (count = Atomics.load(unsent, 0)) > 0; leftMs -= 10) {
        if (leftMs > 0) Atomics.wait(unsent, 0, count, 10);
        else return console.error("(node:%d) [dropped] RoveWarning: the process ends with events unsent: " +
          "%d of worker threads are not acknowledged", process.pid, count);
      }
    });
  }
  const channel = new BroadcastChannel(key);
  channel.postMessage(getEnvironmentData(key));
  channel.close();
})`;

/** Has the main thread's exit wait for a count to reach zero, and returns that count, which it keeps under `key`. */
export function enlistMainThread(key: string, patientMs: number, hurriedMs: number): Int32Array | undefined {
  if (isMainThread) return undefined;
  const channel = new BroadcastChannel(key);
  try {
    evaluateInMainThread(`${PROGRAM}(${JSON.stringify(key)}, ${patientMs}, ${hurriedMs})`);
    const never = new Int32Array(new SharedArrayBuffer(4));
    for (let ms = 0; ms < ANSWER_MS; ms++, Atomics.wait(never, 0, 0, 1)) {
      const answer = receiveMessageOnPort(channel as unknown as MessagePort);
      if (answer) return answer.message as Int32Array;
    }
  } catch {
    // The process has no inspector, or may not use it.
  } finally {
    channel.close();
  }
  return undefined;
}

/** The session opens no port. One that stayed connected would make the exit speak of a debugger. */
function evaluateInMainThread(expression: string): void {
  const { Session } = createRequire(process.execPath)("node:inspector") as typeof import("node:inspector");
  const session = new Session();
  session.connectToMainThread();
  session.post("Runtime.evaluate", { expression, includeCommandLineAPI: true });
  session.disconnect();
}
