// Ships each order that has a row. Usage: node depot.mjs DATABASE
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";
import { Client, follow, fork } from "rove-client";

const rove = new Client({ name: "depot" });
const database = new pg.Pool({ connectionString: process.argv[2] });
process.once("SIGTERM", () => rove.close().finally(() => process.exit()));

for (;;) {
  // The bug: this lacks "AND NOT held".
  const { rows } = await database.query("UPDATE shipments SET shipped = true WHERE NOT shipped RETURNING id");
  for (const { id } of rows) {
    await fork(async () => {
      await follow(rove, database, ["order", id]);
      rove.emit("order", id, "shipped");
    });
  }
  await sleep(100);
}
