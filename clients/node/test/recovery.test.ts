import assert from "node:assert/strict";
import { test } from "node:test";
import { Result } from "../src/frames.js";
import { connect, eventually, FakeNode } from "./fake.js";

test("the end of an outage drops nothing that fitted the buffer", async (t) => {
  const [node, bufferBytes] = [await FakeNode.start(t), 256 << 10];
  let tries = 0;
  node.policy = () => (++tries, Result.retry);
  const client = connect(t, [node], { bufferBytes, window: 64 });
  for (let i = 0; client.stats().bufferedBytes < 0.97 * bufferBytes; i++) client.emit("parcel", `P${i}`, "scanned");
  await eventually(() => tries >= 2 * client.stats().emitted);
  node.policy = () => Result.acked;
  await client.flush();
  assert.equal(client.stats().dropped, 0);
});
