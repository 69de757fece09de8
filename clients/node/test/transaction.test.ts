import assert from "node:assert/strict";
import { test } from "node:test";
import { fork, transaction, TxEvents } from "../src/index.js";
import { connect, FakeNode } from "./fake.js";

/** A pool that notes each statement by its first words, and names its database. */
function fakePool() {
  const sent: string[] = [];
  const query = (sql: string, callback?: unknown) => {
    const name = /rove\.\w+/.exec(sql)?.[0];
    sent.push(name ?? sql);
    if (typeof callback === "function") setImmediate(() => callback(null));
    const results = { probe: "?db.1/p~?1", ticket: "?db.1/p?1", covered: true };
    return Promise.resolve({ rows: [{ result: name === "rove.probed_name" ? "db.1" : JSON.stringify(results) }] });
  };
  return { sent, query, connect: async () => ({ query, release() {}, on() {}, off() {} }) };
}

test("a seal comes just before each commit, and no statement overtakes another", async (t) => {
  const [rove, pool] = [connect(t, [await FakeNode.start(t)]), fakePool()];
  await fork(() =>
    transaction(rove, pool, async (db, events) => {
      for (const sql of ["first", "event", "second", "COMMIT", "BEGIN", "ROLLBACK TO s", "third"])
        void (sql === "event" ? events.emit("parcel", "P1", "paid") : db.query(sql));
    }),
  );
  await fork(() => new TxEvents(rove, pool).commit(() => pool.query("COMMIT")));
  assert.equal(
    pool.sent.join(", "),
    "rove.probed_name, BEGIN, rove.entries, first, rove.emit_entered, second, rove.seal, COMMIT, BEGIN, ROLLBACK TO s, " +
      "third, rove.seal, COMMIT, rove.open, rove.seal, COMMIT",
  );
});

test("a COMMIT with a callback gives the flow its ticket before that is called", async (t) => {
  const [rove, pool] = [connect(t, [await FakeNode.start(t)]), fakePool()];
  const marks = await fork(() =>
    transaction(rove, pool, (db) => {
      return new Promise((resolve) => db.query("COMMIT", () => resolve(rove.past().refs.map(({ seq }) => seq))));
    }),
  );
  assert.deepEqual(marks, [3]);
});
