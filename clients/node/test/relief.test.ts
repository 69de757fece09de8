import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, eventually, FakeNode } from "./fake.js";

test("a second node takes what a frozen one is late with, and each event counts once", async (t) => {
  const [own, second] = [await FakeNode.start(t, 1), await FakeNode.start(t, 2)];
  const rove = connect(t, [own, second]);
  rove.emit("parcel", "P1", "before");
  await rove.flush();
  own.setFrozen(true);
  rove.emit("parcel", "P1", "during");
  await rove.flush();
  assert.equal(second.events.at(-1)?.type, "during");
  own.setFrozen(false);
  await eventually(() => rove.emit("parcel", "P1", "after") && own.events.some((e) => e.type === "after"));
  await rove.flush();
  assert.ok(
    own.events.some((e) => e.type === "during"),
    "the first stream was kept",
  );
  assert.equal(rove.stats().acked, rove.stats().emitted);
  assert.deepEqual(rove.errors, []);
});

test("a count of drops that waits at a frozen node goes to no other", async (t) => {
  const [own, second] = [await FakeNode.start(t, 1), await FakeNode.start(t, 2)];
  const rove = connect(t, [own, second], { onAck: () => {} }); // so that no answer is gathered
  own.policy = (event) => {
    if (event.dropped) own.setFrozen(true); // the count follows this answer
    return 0;
  };
  rove.emit("parcel", "P1", "huge", { text: "x".repeat(300_000) });
  await eventually(() => own.events.length > 0);
  await eventually(() => rove.emit("parcel", "P2", "during") && second.events.some((e) => e.type === "during"));
  own.setFrozen(false);
  await rove.flush();
  assert.equal(own.dropped + second.dropped, 1);
});

test("a deciding event does not linger, and takes earlier ones along", async (t) => {
  const node = await FakeNode.start(t);
  node.deciding = ["released"];
  const rove = connect(t, [node], { lingerMs: 3_600_000 });
  rove.emit("parcel", "P1", "created");
  await rove.flush();
  rove.emit("parcel", "P1", "scanned");
  rove.emit("parcel", "P1", "released");
  await eventually(() => node.events.length === 3);
});

test("a cluster that is slow everywhere gets few repeats", async (t) => {
  const nodes = [await FakeNode.start(t, 1), await FakeNode.start(t, 2)];
  const rove = connect(t, nodes);
  for (let i = 0; i < 45; i++) {
    if (i === 5) for (const node of nodes) node.delayMs = 40;
    rove.emit("parcel", "P1", "scanned");
    await rove.flush();
  }
  assert.ok(rove.stats().resent <= 10, `${rove.stats().resent} repeats`);
});
