import type { Queryable } from "./outbox.js";

// A query in a transaction would take its snapshot, and SHOW takes none. So this marks its session with a setting that is
// named after the database. No rollback or reset makes a setting unknown again.
const MARK = "SELECT result, set_config(replace(result, 'db.', 'rove.db_'), '', true) FROM rove.database() result";

/** A statement that fails unless its session has the database's mark. */
function proofOf(database: string): string {
  return `SHOW ${database.replace("db.", "rove.db_")}`;
}

/** The names that connections have given lately. A name changes when a standby is promoted. */
const databases = new WeakMap<object, { name: string; until: number }>();

async function markSession(db: Queryable): Promise<string> {
  const until = performance.now() + 1000;
  const name = String((await db.query(MARK)).rows[0]?.result);
  databases.set(db, { name, until });
  return name;
}

/** Begins a transaction, and returns the name that its own session gives the database. Behind a pooler, that may be another each time. */
export async function begin(db: Queryable): Promise<string> {
  const known = databases.get(db);
  let name = known && performance.now() < known.until ? known.name : await markSession(db);
  try {
    await db.query(`BEGIN; ${proofOf(name)}`);
  } catch {
    // A chain keeps the pooler's session, and begins with no snapshot.
    await db.query("ROLLBACK AND CHAIN");
    name = await markSession(db);
    await db.query("COMMIT AND CHAIN");
  }
  return name;
}

/** Whether a transaction can have no events. The name alone does not tell, since a promotion may have followed it. */
export async function readsOnStandby(db: Queryable, database = ""): Promise<boolean> {
  if (!database.endsWith("_standby")) return false;
  return Object.values((await db.query("SHOW transaction_read_only")).rows[0] ?? {}).includes("on");
}

/** Whether a transaction that the program began is open, and is not known to run in that database. It queues its queries at once. */
export async function mayHaveMoved(db: Queryable, database = ""): Promise<boolean> {
  const [proof, open] = await Promise.allSettled([
    db.query(`SAVEPOINT rove; ${proofOf(database)}`),
    db.query("ROLLBACK TO rove; RELEASE rove"),
  ]);
  return proof.status === "rejected" && open.status === "fulfilled";
}
