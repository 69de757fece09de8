import assert from "node:assert/strict";
import { test } from "node:test";
import { follow, fork, type Key, TxEvents } from "../src/index.js";
import { connect, FakeNode } from "./fake.js";

const HALF = "P😀".slice(0, -1);
const OPENED = { rows: [{ result: '{"probe": "?db.1/db.2/p~?1"}' }] };
const NAMES: [entity: string, key: string, type: string][] = [
  [HALF, "P1", "paid"],
  ["parcel", HALF, "paid"],
  ["parcel", "P1", HALF],
];

test("a name with half a surrogate pair is left for the node to refuse, and never becomes another", async (t) => {
  const node = await FakeNode.start(t);
  const rove = connect(t, [node]);
  for (const [entity, key, type] of NAMES) {
    fork(() => rove.emit(entity, key, type));
    fork(() => rove.emitAll([[entity, key]], type));
  }
  await rove.flush();
  assert.deepEqual(
    node.events.map((e) => [e.entity, e.key, e.type]),
    NAMES.flatMap((names) => Array(2).fill(names.map((name) => (name === HALF ? "" : name)))),
  );
});

test("such a name fails its transaction, and is not followed", async (t) => {
  const rove = connect(t, [await FakeNode.start(t)]);
  let failures = 0;
  const db = {
    // As rove.emit does, it fails the transaction for an empty name.
    async query(sql: string, [json]: string[] = []) {
      if (sql.includes("rove.open")) return OPENED;
      const { events } = JSON.parse(json!) as { events: Record<string, string>[] };
      if (events.every((e) => e.entity && e.key && e.type !== "")) return { rows: [{ result: "[]" }] };
      failures++;
      throw new Error("rove: an event needs an entity, a key and a type");
    },
  };
  for (const [entity, key, type] of NAMES) {
    const events = new TxEvents(rove, db, db);
    const keys: Key[] = [
      ["order", "O1"],
      [entity, key],
    ];
    await assert.rejects(events.emit(entity, key, type), /half a surrogate pair/);
    await assert.rejects(events.emitAll(keys, type), /half a surrogate pair/);
  }
  assert.equal(failures, 2 * NAMES.length);
  await assert.rejects(follow(rove, db, ["parcel", HALF]), /half a surrogate pair/);
});

test("attributes keep half a pair, whether they are an object or text", async (t) => {
  const node = await FakeNode.start(t);
  const rove = connect(t, [node]);
  const written: string[] = [];
  const db = {
    async query(sql: string, [json]: string[] = []) {
      if (sql.includes("rove.open")) return OPENED;
      written.push((JSON.parse(json!) as { events: { attrs: string }[] }).events[0]!.attrs);
      return { rows: [{ result: "true" }] };
    },
  };
  for (const attrs of [{ to: `😀${HALF}` }, `{"to":"😀${HALF}"}`]) {
    fork(() => rove.emit("parcel", "P1", "paid", attrs));
    await new TxEvents(rove, db, db).emit("parcel", "P1", "paid", attrs);
  }
  await rove.flush();
  assert.deepEqual([...node.events.map((e) => e.attrs), ...written], Array(4).fill('{"to":"😀P\\ud83d"}'));
});
