import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { Result } from "../src/frames.js";
import { connect, eventually, FakeNode } from "./fake.js";

/** A node that takes connections and never answers, as a frozen one does. */
async function frozenNode(t: TestContext): Promise<{ url: string; dial: () => Promise<Socket> }> {
  const server = createServer((socket) => t.after(() => socket.on("error", () => {}).destroy()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { url, dial: async () => (await once(server, "connection"))[0] };
}

test("a stalled key leaves room in the window", async (t) => {
  const [node, tried] = [await FakeNode.start(t), new Set<number>()];
  let held = 0;
  node.policy = ({ key, seq }) => {
    if (key !== "stalled") return Result.acked;
    if (tried.has(seq)) return void held++;
    tried.add(seq);
    return Result.retry;
  };
  const client = connect(t, [node], { window: 16 });
  for (let i = 0; i < 32; i++) client.emit("parcel", "stalled", "scanned");
  await eventually(() => held > 0);
  client.emit("parcel", "well", "scanned");
  await eventually(() => client.stats().acked === 1);
  node.policy = () => Result.acked;
  await client.flush();
});

test("stalled keys leave room in the buffer", async (t) => {
  const node = await FakeNode.start(t);
  let tries = 0;
  node.policy = ({ key }) => (key.startsWith("stalled") && ++tries ? Result.retry : Result.acked);
  const client = connect(t, [node], { bufferBytes: 256 << 10 });
  for (let i = 0; client.stats().dropped < 100; i++) {
    for (let j = 0; j < 10; j++) client.emit("parcel", `stalled${1000 + 10 * i + j}`, "scanned");
    assert.equal(client.emit("parcel", `healthy${1000 + i}`, "scanned").dropped, false);
    await eventually(() => client.stats().acked > i);
    const before = tries;
    if (i % 4 === 0) await eventually(() => tries > before);
  }
  node.policy = () => Result.acked;
  await client.flush();
});

test("a stream goes on until its successor is open", async (t) => {
  const [own, frozen] = [await FakeNode.start(t), await frozenNode(t)];
  own.policy = ({ key }) => (key === "stalled" ? Result.retry : Result.acked);
  const client = connect(t, [], { nodes: [own.url, frozen.url] });
  client.emit("parcel", "stalled", "scanned");
  await frozen.dial();
  client.emit("parcel", "well", "scanned");
  await eventually(() => client.stats().acked === 1);
  assert.equal(client.stats().connects, 1);
});

test("a silent node holds up no other after an outage", async (t) => {
  const [first, second] = [await frozenNode(t), await FakeNode.start(t, 2)];
  second.setDown(true);
  const client = connect(t, [], { nodes: [first.url, second.url] });
  client.emit("parcel", "P", "scanned");
  for (let round = 0; round < 4; round++) (await first.dial()).destroy();
  await first.dial();
  const failures = client.errors.length;
  second.setDown(false);
  await client.flush();
  assert.equal(client.errors.length, failures);
});

test("a new client hands no burst over to a second node", async (t) => {
  const [own, second] = [await FakeNode.start(t, 1), await FakeNode.start(t, 2)];
  own.policy = () => undefined;
  const client = connect(t, [own, second]);
  for (let i = 0; i < 100; i++) client.emit("parcel", `P${i}`, "scanned");
  await client.flush();
  assert.ok(client.errors.length > 0, "the second node got the events before the client had left the first");
});
