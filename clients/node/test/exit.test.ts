import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { Result } from "../src/frames.js";
import { FakeNode } from "./fake.js";

/** Runs a program that emits one event with default options and never closes its client. It returns standard error. */
async function emitAndEnd(node: FakeNode): Promise<string> {
  const program = `
    import { Client } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    new Client({ nodes: [${JSON.stringify(node.url)}] }).emit("parcel", "P1", "paid");`;
  return (await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", program])).stderr;
}

test("a program that just ends loses no event", async (t) => {
  const node = await FakeNode.start(t);
  assert.equal(await emitAndEnd(node), "");
  assert.deepEqual(
    node.events.map((e) => e.type),
    ["paid"],
  );
});

test("a refusal is not silent by default", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = () => Result.refused;
  assert.match(await emitAndEnd(node), /RoveWarning: the node refused an event/);
});

test("a program whose node is down ends all the same, and says what is lost", async (t) => {
  const node = await FakeNode.start(t);
  node.setDown(true);
  const warnings = (await emitAndEnd(node)).match(/RoveWarning: .*/g) ?? [];
  assert.equal(warnings.length, 2);
  assert.match(warnings.join(), /503.*ends with events unsent/);
});
