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
  commit: Step[];
}

const rove = new Client({ name: "till", onError: console.error });
const pool = new pg.Pool({ connectionString: process.argv[2], max: process.argv[2]!.endsWith("=one") ? 1 : 16 });
pool.on("error", () => {}); // an idle connection broke

async function run(steps: Step[], db: pg.Pool | pg.ClientBase, events?: TxEvents): Promise<void> {
  for (const step of steps ?? []) {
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
      case "plain":
        await plain(step.steps);
        break;
      case "attached": {
        const attached = new TxEvents(rove, db, pool);
        await run(step.steps, db, attached);
        await attached.commit(() => run(step.commit, db, attached));
        break;
      }
      case "abandoned": {
        const attached = new TxEvents(rove, db);
        await attached.quiet();
        await run(step.steps, db, attached);
        break;
      }
      case "all":
        await run(step.steps, db, events);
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

async function plain(steps: Step[]): Promise<void> {
  const db = await pool.connect();
  db.on("error", () => {});
  try {
    await db.query("BEGIN");
    await run(steps, db);
    await db.query("COMMIT");
  } finally {
    db.release(true);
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
