import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createConnection } from "node:net";
import { test } from "node:test";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { Result } from "../src/frames.js";
import { FakeNode } from "./fake.js";

/** Runs a program that emits one event with default options and never closes its client. It returns standard error. */
async function emitAndEnd(...urls: string[]): Promise<string> {
  const program = `
    import { Client } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    new Client({ nodes: ${JSON.stringify(urls)} }).emit("parcel", "P1", "paid");`;
  return (await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", program])).stderr;
}

test("a program that just ends loses no event", async (t) => {
  const node = await FakeNode.start(t);
  assert.equal(await emitAndEnd(node.url), "");
  assert.deepEqual(
    node.events.map((e) => e.type),
    ["paid"],
  );
});

test("a refusal is not silent by default", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = () => Result.refused;
  assert.match(await emitAndEnd(node.url), /RoveWarning: the node refused an event/);
});

test("a program whose node is down ends all the same, and says what is lost", async (t) => {
  const node = await FakeNode.start(t);
  node.setDown(true);
  const warnings = (await emitAndEnd(node.url)).match(/RoveWarning: .*/g) ?? [];
  assert.equal(warnings.length, 2);
  assert.match(warnings.join(), /503.*ends with events unsent/);
});

test("a program ends while dials to its nodes get no answer", { timeout: 35_000 }, async (t) => {
  // A listener that accepts nothing, and whose queue is full, is as silent as a machine that is cut off.
  const listener = new Worker(
    `const server = require("node:net").createServer().listen({ port: 0, host: "127.0.0.1", backlog: 1 }, () => {
      require("node:worker_threads").parentPort.postMessage(server.address().port);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
    });`,
    { eval: true },
  );
  const [port] = (await once(listener, "message")) as [number];
  const queue = Array.from({ length: 4 }, () => createConnection(port, "127.0.0.1").on("error", () => {}));
  t.after(() => [queue.map((socket) => socket.destroy()), listener.terminate()]);
  const urls = Array.from({ length: 40 }, (_, i) => `http://127.0.0.1:${port}/${i}`); // a round of them takes 40 s
  assert.match(await emitAndEnd(...urls), /ends with events unsent/);
});
