// The Node.js twin of the Go service in clients/till_test.go, which describes the steps.
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import pg from "pg";
import { Client, follow, fork, handler, type Key, transaction, TxEvents } from "../src/index.js";

interface Step {
  do: string;
  keys: { entity: string; key: string }[];
  type: string;
  attrs: string;
  sql: string;
  steps: Step[];
}

const rove = new Client({ name: "till", onError: console.error });
const pool = new pg.Pool({ connectionString: process.argv[2], max: 16 });
pool.on("error", () => {}); // an idle connection broke

async function run(steps: Step[], db: pg.Pool | pg.ClientBase, events?: TxEvents): Promise<void> {
  for (const step of steps) {
    const keys = (step.keys ?? []).map(({ entity, key }): Key => [entity, key]);
    const writer = step.do === "write" ? events! : rove;
    switch (step.do) {
      case "emit":
      case "write":
        if (keys.length === 1) await writer.emit(...keys[0]!, step.type, step.attrs);
        else await writer.emitAll(keys, step.type, step.attrs);
        break;
      case "follow":
        await follow(rove, db, ...keys);
        break;
      case "sql":
        await db.query(step.sql);
        break;
      case "export":
        await db.query(step.sql, [await events!.export()]);
        break;
      case "transaction":
        await transaction(rove, pool, (inner, written) => run(step.steps, inner, written));
        break;
      case "flushed":
        await flushed(step.sql, step.steps);
        break;
      case "import":
        await fork(() => rove.import(step.attrs, () => run(step.steps, db, events)));
        break;
      case "try":
        await run(step.steps, db, events).catch(() => {});
        break;
      case "retry":
        await retry(() => run(step.steps, db, events));
        break;
      case "die":
        process.kill(process.pid, "SIGKILL");
        break;
      default:
        throw new Error(step.do);
    }
  }
}

async function flushed(first: string, steps: Step[]): Promise<void> {
  const db = new pg.Client({ connectionString: process.argv[2] });
  db.on("error", () => {});
  await db.connect();
  try {
    await db.query(`BEGIN; ${first}`);
    await new TxEvents(rove, db, pool).commit(() => run(steps, db).then(() => db.query("COMMIT")));
  } finally {
    await db.end();
  }
}

async function retry(work: () => Promise<void>): Promise<void> {
  for (;;) {
    try {
      return await work();
    } catch (error) {
      if (!(error instanceof pg.DatabaseError && error.code?.startsWith("40"))) throw error;
    }
  }
}

const server = createServer(
  handler(rove, async (request, response) => {
    const failure = await run((await json(request)) as Step[], pool).catch(String);
    response.statusCode = failure ? 500 : 200;
    response.end(failure);
  }),
);
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));
