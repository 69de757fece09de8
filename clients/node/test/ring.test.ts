import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { complete } from "../src/options.js";
import { encodeHeader, Ring } from "../src/ring.js";
import { RingFile } from "../src/spool.js";
import { connect, eventually, FakeNode, spool } from "./fake.js";

const trimmed = (data: Buffer): string => data.toString("hex").replace(/(00)+$/, "");

test("a ring's file is as in Go", (t) => {
  const vector = JSON.parse(readFileSync(new URL("../../../testdata/ring.json", import.meta.url), "utf8")).ring;
  const directory = spool(t);
  const settings = { ...complete({ nodes: [vector.node], token: vector.token }), process: vector.process };
  assert.equal(trimmed(encodeHeader(settings, vector.salt, vector.boot)), vector.header);
  const ring = new Ring(settings, vector.salt);
  for (const sizes of [vector.first, vector.second] as number[][]) {
    for (const size of sizes) ring.appendBody(Buffer.from(Array.from({ length: size }, (_, i) => (size + i) % 251)));
    ring.take(Buffer.from(vector.progress, "hex"));
  }
  ring.listEntities(vector.entities);
  ring.close();
  const file = readFileSync(`${directory}/${vector.name}`);
  assert.equal(createHash("sha256").update(file.subarray(4096)).digest("hex"), vector.slotsSha256);
  assert.equal(trimmed(file.subarray(2048, 4096)), vector.entityList);
  assert.equal(file.subarray(192, 320).toString("hex"), vector.progress);
});

test("a client whose ring is drained hears of each event, and leaves no file", async (t) => {
  const [node, directory, acked] = [await FakeNode.start(t), spool(t), [] as string[]];
  node.drain(t, directory);
  const rove = connect(t, [], { onAck: ({ type }) => acked.push(type) });
  for (const type of ["paid", "released"]) rove.emit("parcel", "P1", type, { label: "x".repeat(100_000) });
  await rove.close();
  assert.deepEqual([acked, node.frames.includes("bytes"), readdirSync(directory)], [["paid", "released"], false, []]);
});

test("a client leaves a drainer that keeps silent", async (t) => {
  const [local, remote] = [await FakeNode.start(t), await FakeNode.start(t, 2)];
  local.policy = () => undefined;
  local.drain(t, spool(t));
  const rove = connect(t, [remote]);
  await eventually(() => local.frames.includes("poll"));
  rove.emit("parcel", "P1", "paid");
  await rove.flush();
  assert.equal(remote.events.length, 1);
});

test("a ring goes on in memory once its tmpfs is nearly full", async (t) => {
  const node = await FakeNode.start(t);
  spool(t);
  const rove = connect(t, [node]);
  rove.emit("parcel", "P1", "paid");
  t.mock.method(RingFile.prototype, "addSlot", () => undefined);
  for (let i = 0; i < 500; i++) rove.emit("parcel", "P1", "scanned", { label: "x".repeat(1000) });
  await rove.close();
  assert.equal(node.events.length, 501);
});

test("every close tells of events that stay in the ring", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = () => undefined;
  spool(t);
  const rove = connect(t, [node]);
  rove.emit("parcel", "P1", "paid");
  for (let i = 0; i < 2; i++) await assert.rejects(rove.close(1), /1 events/);
});
