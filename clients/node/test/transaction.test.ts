import assert from "node:assert/strict";
import { test } from "node:test";
import { fork, transaction, TxEvents } from "../src/index.js";
import { connect, FakeNode } from "./fake.js";

/** A pool that notes each statement by its first words, and names its database. */
function fakePool() {
  const sent: string[] = [];
  const query = (sql: string, callback?: unknown) => {
    sent.push(/^\w.*; SHOW|RELEASE|rove\.(?!db_)\w+/.exec(sql)?.[0] ?? sql);
    if (typeof callback === "function") setImmediate(() => callback(null));
    return Promise.resolve({ rows: [{ result: sql.includes("rove.database") ? "db.1" : '["?db.1/p?1"]' }] });
  };
  return { sent, query, connect: async () => ({ query, release() {}, on() {}, off() {} }) };
}

test("no statement comes at or after a commit, and none overtakes another", async (t) => {
  const [rove, pool] = [connect(t, [await FakeNode.start(t)]), fakePool()];
  await fork(() =>
    transaction(rove, pool, async (db, events) => {
      for (const sql of ["first", "COMMIT", "BEGIN", "second", "ROLLBACK TO s", "ROLLBACK", "BEGIN", "event", "third"])
        void (sql === "event" ? events.emit("parcel", "P1", "paid") : db.query(sql));
    }),
  );
  await fork(() => new TxEvents(rove, pool).commit(() => pool.query("COMMIT")));
  assert.equal(
    pool.sent.join(", "),
    "rove.database, BEGIN; SHOW, rove.flow, first, COMMIT, BEGIN, SAVEPOINT rove; SHOW, RELEASE, rove.flow, second, ROLLBACK TO s, ROLLBACK, " +
      "BEGIN, SAVEPOINT rove; SHOW, RELEASE, rove.flow, rove.emit_all, third, COMMIT, rove.enter, COMMIT",
  );
});

test("a COMMIT with a callback gives the flow its ticket before that is called", async (t) => {
  const [rove, pool] = [connect(t, [await FakeNode.start(t)]), fakePool()];
  const marks = await fork(() =>
    transaction(rove, pool, (db) => {
      assert.deepEqual(rove.past().refs, []);
      return new Promise((resolve) => db.query("COMMIT", () => resolve(rove.past().refs.map(({ seq }) => seq))));
    }),
  );
  assert.deepEqual(marks, [3]);
});

test("a ticket has the name of the database that its connection leads to", async (t) => {
  const rove = connect(t, [await FakeNode.start(t)]);
  let name = "";
  const connection = (result: string) => ({
    query: async () => ({ rows: [{ result }] }),
    release() {},
    on() {},
    off() {},
  });
  const pool = { ...connection(""), connect: async () => connection(name) };
  for (name of ["db.blue", "db.green"]) {
    const [ticket] = await fork(() => transaction(rove, pool, async () => {}).then(() => rove.past().refs));
    assert.equal(ticket?.source.split("/")[0], `?${name}`);
  }
});
