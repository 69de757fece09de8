import assert from "node:assert/strict";
import { test } from "node:test";
import { fork, transaction, TxEvents } from "../src/index.js";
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

test("no query or event overtakes a program's own COMMIT", async (t) => {
  const rove = connect(t, [await FakeNode.start(t)]);
  const sent: string[] = [];
  const query = async (sql: string) => {
    if (!sql.includes("rove.finish")) sent.push(sql.includes("rove.emit_all") ? "event" : sql);
    return { rows: [{ result: JSON.stringify({ transaction: "7", events: [] }) }] };
  };
  const pool = { query, connect: async () => ({ query, release() {}, on() {}, off() {} }) };
  const queued = ["first", "COMMIT", "BEGIN", "second", "ROLLBACK", "BEGIN", "COMMIT", "BEGIN", "event", "third"];
  await fork(() =>
    transaction(rove, pool, async (db, events) => {
      for (const sql of queued) void (sql === "event" ? events.emit("parcel", "P1", "paid") : db.query(sql));
    }),
  );
  assert.deepEqual(sent, ["BEGIN", ...queued, "COMMIT"]);
});
