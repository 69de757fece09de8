import assert from "node:assert/strict";
import { EventEmitter, on } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { EventQueue } from "../src/eventqueue.js";

setFlagsFromString("--expose-gc");
const collectGarbage = runInNewContext("gc") as () => void;

/** Leaves a loop over `events.on` while a chunk waits for it, and returns that chunk. */
async function leaveAChunk(): Promise<WeakRef<Buffer>> {
  const [source, chunk] = [new EventEmitter(), Buffer.from("paid")];
  const chunks = on(source, "data");
  new EventQueue().give(chunk, () => source.emit("data", chunk));
  await chunks.return?.();
  return new WeakRef(chunk);
}

test("a chunk that a loop has left in events.on is let go while other queues move", async () => {
  const left = await leaveAChunk();
  for (let second = 0; second < 30 && left.deref(); second++) {
    await leaveAChunk();
    await sleep(1000);
    collectGarbage();
  }
  assert.equal(left.deref(), undefined);
});

test("known bug: other promises are still slowed after a loop has left events.on", async (t) => {
  const traces = t.mock.method(Error, "captureStackTrace");
  await leaveAChunk();
  traces.mock.resetCalls();
  await Promise.resolve();
  assert.ok(traces.mock.callCount() > 0, "the bug is gone, so expect no stack trace and update the README");
});
