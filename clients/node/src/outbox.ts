import type { EventID } from "./clock.js";

/** All that the client needs of a PostgreSQL driver. The pools and clients of the package `pg` are such. */
export interface Queryable {
  query(sql: string, parameters?: string[]): PromiseLike<{ rows: Record<string, unknown>[] }>;
  /** A `pg.Pool` makes a new one each time that it gives a client out. */
  readonly release?: unknown;
  /** No query of the package `pg` is under way, such as a cursor that another would wait for. */
  readonly readyForQuery?: unknown;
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
