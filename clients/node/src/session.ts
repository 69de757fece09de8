import type { Queryable } from "./outbox.js";

// A query in a transaction would take its snapshot, and SHOW takes none. So each session keeps its database's name in a setting.
const NAME = `SELECT set_config('rove.database', rove.database(), false) AS "rove.database"`;
const SHOW = "SHOW rove.database";
/** Leaves the setting as it is, but keeps SHOW from failing in a session that has none. */
const DEFINE = "SAVEPOINT rove; SET LOCAL rove.database = ''; ROLLBACK TO rove; RELEASE rove";

/** How many of a pooler's sessions one `begin` names. It keeps the last transaction, though that has its snapshot. */
const MAX_NAMINGS = 16;

/** When each connection last named a session. A name changes when a standby is promoted. */
const named = new WeakMap<object, number>();

async function nameBy(db: Queryable, sql: string): Promise<string> {
  const row: Record<string, unknown> | undefined = (await db.query(sql)).rows[0];
  return String(row?.["rove.database"]);
}

/**
 * Begins a transaction, and returns the name that its own session gives the database. Behind a pooler, that may be
 * another session each time. One that lacks the name gets it in a transaction of its own.
 */
export async function begin(db: Queryable): Promise<string> {
  const now = performance.now();
  if (now - (named.get(db) ?? -Infinity) > 1000) {
    await nameBy(db, NAME);
    named.set(db, now);
  }
  for (let namings = 1; ; namings++) {
    await db.query("BEGIN");
    const shown = await nameBy(db, SHOW).catch(() => "");
    if (shown) return shown;
    await db.query("ROLLBACK");
    await db.query("BEGIN");
    const name = await nameBy(db, NAME);
    if (namings === MAX_NAMINGS) return name;
    await db.query("COMMIT");
  }
}

/** Whether a transaction that the program began is open, and is not known to run in that database. It queues its queries at once. */
export async function mayHaveMoved(db: Queryable, database: string | undefined): Promise<boolean> {
  const [open, name] = await Promise.allSettled([db.query(DEFINE), nameBy(db, SHOW)]);
  return open.status === "fulfilled" && (name.status === "rejected" || name.value !== database);
}
