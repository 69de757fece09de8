import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, eventually, FakeNode } from "./fake.js";

test("the node may gather answers until a flush waits for them", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = () => undefined;
  const rove = connect(t, [node]);
  rove.emit("parcel", "P1", "scanned");
  await eventually(() => node.frames.length === 2);
  await assert.rejects(rove.flush(1));
  await eventually(() => node.frames.length >= 3);
  assert.deepEqual(node.frames.slice(0, 3), ["events", "deferral 1", "deferral 0"]);
});

test("the node may not gather the answers of a client that hears of each", async (t) => {
  const node = await FakeNode.start(t);
  let acked = 0;
  const rove = connect(t, [node], { onAck: () => acked++ });
  rove.emit("parcel", "P1", "scanned");
  await eventually(() => acked === 1);
  assert.deepEqual(node.frames, ["events"]);
});

test("a deciding event is awaited, so that a frozen node is noticed with no flush", async (t) => {
  const [own, second] = [await FakeNode.start(t, 1), await FakeNode.start(t, 2)];
  own.deciding = ["released"];
  const rove = connect(t, [own, second]);
  for (const type of ["scanned", "released"]) rove.emit("parcel", "P1", type);
  await eventually(() => rove.stats().acked === 2);
  for (const type of ["scanned", "released"]) rove.emit("parcel", "P2", type);
  await eventually(() => rove.stats().acked === 4);
  assert.deepEqual(own.frames.slice(-3), ["events", "awaited", "events"]);
  own.setFrozen(true);
  rove.emit("parcel", "P3", "released");
  await eventually(() => second.events.some((event) => event.key === "P3"));
});
