import assert from "node:assert/strict";
import { test } from "node:test";
import { fork, TxEvents } from "../src/index.js";
import { connect, FakeNode } from "./fake.js";

test("a flow follows a transaction with more keys than a token's text may hold", async (t) => {
  const rove = connect(t, [await FakeNode.start(t)]);
  const id = { source: "db.1", seq: 1 };
  const events = Array.from({ length: 5000 }, (_, n) => ({ entity: "parcel", key: `${n}`.padEnd(1000, "x"), ...id }));
  const db = { query: async () => ({ rows: [{ result: JSON.stringify({ transaction: "7", events }) }] }) };
  await fork(async () => {
    await new TxEvents(rove, db, db).commit(async () => {});
    assert.deepEqual(rove.past().clock("parcel", events[0]!.key).latest, [id]);
    assert.deepEqual(rove.past().clock("parcel", "other").latest, []);
  });
});
