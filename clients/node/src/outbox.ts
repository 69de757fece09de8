import { once } from "node:events";
import type { EventID } from "./clock.js";

/** All that the client needs of a PostgreSQL driver. The pools and clients of the package `pg` are such. */
export interface Queryable {
  query(sql: string, parameters?: string[]): PromiseLike<{ rows: Record<string, unknown>[] }>;
}

/** Names an event that was written in a transaction. */
export interface StoredEvent extends EventID {
  readonly entity: string;
  readonly key: string;
}

/** Runs one of the outbox's functions, which take and return JSON. */
export async function call<T>(db: Queryable, name: string, argument: unknown): Promise<T> {
  const { rows } = await db.query(`SELECT rove.${name}($1) AS result`, [JSON.stringify(argument)]);
  return JSON.parse(String(rows[0]?.result)) as T;
}

/** A query can wait behind a cursor that only the function which commits will close. */
const PATIENCE_MS = 1000;

/** Whether a query is seen to run in the ticket's transaction still. */
export async function hasTicket(db: Queryable, ticket: string): Promise<boolean> {
  const sql = "SELECT ($1 = ANY (regexp_split_to_array(current_setting('rove.flow', true), '[ :]')))::text AS result";
  const late = once(AbortSignal.timeout(PATIENCE_MS), "abort").then(() => undefined);
  try {
    return (await Promise.race([db.query(sql, [ticket]), late]))?.rows[0]?.result === "true";
  } catch {
    return false;
  }
}
