import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import pg from "pg";
import { transaction } from "../src/index.js";
import { Hops } from "./hops.js";

/** A message of PostgreSQL's protocol. */
function message(type: string, body: string): Buffer {
  const bytes = Buffer.from(`${type}....${body}`);
  bytes.writeInt32BE(bytes.length - 1, 1);
  return bytes;
}

test("a transaction fails, and the process lives, if its session is ended as it begins", async (t) => {
  const { caller } = await Hops.start(t);
  const answer = [message("R", "\0\0\0\0"), message("Z", "I"), message("E", "SFATAL\0C57P01\0Mterminating\0\0")];
  const server = createServer((socket) =>
    socket.on("error", () => {}).once("data", () => socket.end(Buffer.concat(answer))),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  const pool = new pg.Pool({ host: "127.0.0.1", port: (server.address() as AddressInfo).port, user: "shop" });
  t.after(() => pool.end().then(() => server.close()));
  await assert.rejects(transaction(caller, pool, async () => {}));
});

test("a transaction takes a pool that knows no callbacks", async (t) => {
  const { caller } = await Hops.start(t);
  const statements: string[] = [];
  const query = async (sql: string): Promise<{ rows: { result: string }[] }> => {
    statements.push(sql);
    return { rows: [{ result: "db.1" }] };
  };
  const db = { query, release() {}, on() {}, off() {} };
  const refuse = (): Promise<void> => Promise.reject(new Error("refused"));
  await assert.rejects(transaction(caller, { query, connect: async () => db }, refuse), /refused/);
  const shapes = statements.map((sql) => sql.replace(/( = |, ).*/, ""));
  assert.deepEqual(shapes, ["SELECT rove.probed_name() AS result", "BEGIN", "SET LOCAL rove.entries", "ROLLBACK"]);
});
