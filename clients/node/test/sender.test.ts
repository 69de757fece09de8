import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";
import { connect, eventually, FakeNode, Result } from "./fake.js";

const failures: Record<string, (node: FakeNode) => void> = {
  down: (node) => node.setDown(true),
  silent: (node) => (node.policy = () => undefined),
  refusing: (node) => (node.policy = () => Result.retry),
};
for (const [name, fail] of Object.entries(failures)) {
  test(`leaves a node that is ${name}, and comes back`, async (t) => {
    const [first, second] = [await FakeNode.start(t, 1), await FakeNode.start(t, 2)];
    const rove = connect(t, [first, second]);
    rove.emit("parcel", "P1", "before");
    await rove.flush();
    fail(first);
    rove.emit("parcel", "P1", "during", { n: 1 });
    await rove.flush();
    assert.deepEqual(
      second.events.map((e) => [e.type, e.seq, e.attrs]),
      [["during", 2, '{"n":1}']],
    );
    first.policy = () => Result.acked;
    first.setDown(false);
    await eventually(() => rove.emit("parcel", "P1", "after") && first.events.length > 1);
  });
}

test("a client with one URL leaves a node that acknowledges nothing", async (t) => {
  const node = await FakeNode.start(t);
  const rove = connect(t, [node]);
  node.policy = () => (rove.stats().connects > 1 ? Result.acked : Result.retry);
  rove.emit("parcel", "P1", "paid");
  await rove.flush();
  assert.equal(node.events.length, 1);
});

test("loses nothing through breaks and retries", async (t) => {
  const node = await FakeNode.start(t);
  let seen = 0;
  node.policy = () => {
    if (++seen % 700 === 0) node.setDown(false);
    return seen % 97 === 0 ? Result.retry : Result.acked;
  };
  const rove = connect(t, [node], { window: 100, keys: 4 });
  for (let i = 0; i < 3000; i++) rove.emit("parcel", `P${i % 50}`, "scanned");
  await rove.flush();
  assert.equal(new Set(node.events.map((e) => `${e.key} ${e.source} ${e.seq}`)).size, 3000);
  const { acked, buffered, bufferedBytes, evicted } = rove.stats();
  assert.deepEqual([acked, buffered, bufferedBytes, evicted], [3000, 0, 0, 2996]);
});

test("an evicted key resumes under a new source", async (t) => {
  const node = await FakeNode.start(t);
  const rove = connect(t, [node], { keys: 1 });
  for (const key of ["P1", "P2", "P1"]) {
    rove.emit("parcel", key, "scanned");
    await rove.flush();
  }
  assert.deepEqual(
    node.events.map((e) => [e.source.split("#")[1], e.seq, e.resumes]),
    [
      ["0", 1, false],
      ["1", 1, false],
      ["2", 1, true],
    ],
  );
});

test("overflow is counted exactly and marks every key", async (t) => {
  const node = await FakeNode.start(t);
  node.setDown(true);
  const rove = connect(t, [node], { bufferBytes: 5000, dropBytes: 5000, keys: 1 });
  const dropped = Array.from({ length: 500 }, (_, i) => `P${i}`).filter(
    (key) => rove.emit("parcel", key, "paid").dropped,
  );
  node.setDown(false);
  await rove.flush();
  const named = node.events.filter((e) => e.dropped).map((e) => e.key);
  assert.ok(named.length > 0 && rove.stats().filtered > 0);
  assert.deepEqual([node.dropped, rove.stats().dropped], [dropped.length, dropped.length]);
  assert.ok(dropped.every((key) => named.includes(key) || node.suspects("parcel", key)));

  for (const key of ["P400", "new"]) rove.emit("parcel", key, "released");
  await rove.flush();
  assert.deepEqual([node.past("P400", "released"), node.past("new", "released")], [["missing"], []]);
});

test("a drop with no notice is remembered for good, since a monitor can live for any time", async (t) => {
  const node = await FakeNode.start(t);
  const rove = connect(t, [node], { bufferBytes: 200, dropBytes: 1, keys: 1 });
  rove.emit("parcel", "whole", "paid", { note: "x".repeat(120) });
  for (const key of ["dropped", "another"]) rove.emit("parcel", key, "paid");
  await rove.flush();

  const now = performance.now.bind(performance);
  const later = t.mock.method(performance, "now", () => now() + 10 * 365 * 24 * 3600 * 1000);
  for (const key of ["dropped", "whole"]) rove.emit("parcel", key, "released");
  later.mock.restore();
  await rove.flush();
  assert.deepEqual(node.past("dropped", "released"), ["missing"]);
  assert.ok(!node.past("whole", "released").includes("missing"));
});

test("bad events become drops, and emit never throws", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = (e) => (e.key === "" || e.type === "bad" ? Result.refused : Result.acked);
  const rove = connect(t, [node]);
  const cycle: Record<string, unknown> = {};
  cycle["self"] = cycle;
  rove.emit("parcel", "cycle", "paid", cycle);
  rove.emit("parcel", "huge", "paid", { note: "x".repeat(5 << 20) });
  rove.emit("parcel", "refused", "bad");
  rove.emit("parcel", undefined as never, "paid");
  await assert.rejects(rove.close(), /4 events were dropped/);
  assert.deepEqual(
    node.events.map((e) => [e.key, e.dropped]),
    [
      ["cycle", true],
      ["huge", true],
    ],
  );
  assert.deepEqual([node.dropped, rove.stats().refused], [2, 2]);
  assert.deepEqual(
    rove.errors.map((e) => e.code),
    ["dropped", "refused", "refused"],
  );
  assert.ok(rove.emit("parcel", "late", "paid").dropped);
  await assert.rejects(rove.flush(), /closed/);
});

test("sends the bearer token, and reports a wrong one", async (t) => {
  const node = await FakeNode.start(t);
  node.token = "secret";
  const [right, wrong] = [connect(t, [node], { token: "secret\n" }), connect(t, [node], { token: "guess" })];
  right.emit("parcel", "P1", "paid");
  await right.flush();
  await eventually(() => wrong.errors.some((e) => e.message.includes("401")));
  assert.equal(node.events.length, 1);
});

test("refuses bad options", async (t) => {
  const nodes = [(await FakeNode.start(t)).url];
  assert.throws(() => new Client({ nodes: [] }), /no nodes/);
  assert.throws(() => new Client({ nodes: ["nowhere"] }), /not a URL/);
  assert.throws(() => new Client({ nodes, name: "a#b" }), /only letters/);
  assert.throws(() => new Client({ nodes, window: 0 }), /window/);
});

test("every close tells of drops", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = () => undefined;
  const rove = connect(t, [node]);
  rove.emit("parcel", "P1", "paid");
  await assert.rejects(rove.close(1));
  await assert.rejects(rove.close(1), { code: "dropped" });
});

test("a key that the cluster may have forgotten starts anew", async (t) => {
  const node = await FakeNode.start(t);
  node.retainMs = 500;
  const rove = connect(t, [node]);
  const first = rove.emit("parcel", "P1", "paid");
  await rove.flush();
  await sleep(node.retainMs + 10);
  const second = rove.emit("parcel", "P1", "released");
  assert.ok(second.seq === 1 && second.source !== first.source);
});

test("a node of an earlier release is reported, and gets no events until it is upgraded", async (t) => {
  const [node, errors] = [await FakeNode.start(t), [] as string[]];
  node.earlier = true;
  const rove = connect(t, [node], { onError: (error) => errors.push(error.message) });
  rove.emit("parcel", "P1", "paid");
  await eventually(() => errors.length > 0);
  assert.match(errors[0]!, /upgrade the nodes first/);
  assert.equal(node.events.length, 0);
  node.earlier = false;
  await rove.flush();
  assert.equal(node.events.length, 1);
});
