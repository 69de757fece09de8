import type { Client } from "./client.js";
import { type Queryable, TxEvents } from "./transaction.js";

/** What `transaction` needs of a connection from a `pg.Pool`. */
export interface Connection extends Queryable {
  release(destroy?: boolean): void;
  on(event: "error", listener: () => void): unknown;
  off(event: "error", listener: () => void): unknown;
}

/** What `transaction` needs of a `pg.Pool`. */
export interface Pool<C extends Connection> extends Queryable {
  connect(): Promise<C>;
  /** A pool may ignore the callback, and return the promise. */
  connect(callback: never): void;
}

/**
 * Takes a connection and ignores its errors: the next query fails too, and with no listener the process would end.
 * An error can follow the handover in the same turn, so only a callback listens in time.
 */
function connect<C extends Connection>(pool: Pool<C>): Promise<C> {
  return new Promise((resolve, reject) => {
    const take = (db: C | undefined): void => {
      db?.on("error", ignore);
      if (db) resolve(db);
    };
    const callback = (error: unknown, db?: C): void => (error ? reject(error) : take(db));
    Promise.resolve(pool.connect(callback as never) as Promise<C> | undefined).then(take, reject);
  });
}

/** The connection, but each of its queries includes the caller's flow in the transaction. */
function including<C extends Connection>(db: C, events: TxEvents): C {
  const query = (...args: Parameters<C["query"]>): unknown => {
    events.include();
    return Reflect.apply(db.query, db, args);
  };
  return new Proxy(db, { get: (_, name) => (name === "query" ? query : Reflect.get(db, name)) });
}

/**
 * Runs `work` in a transaction that can also hold events. It commits when `work` returns, and rolls back if it throws.
 * The current flow follows the events once they are committed.
 */
export async function transaction<C extends Connection, T>(
  rove: Client,
  pool: Pool<C>,
  work: (db: C, events: TxEvents) => Promise<T>,
): Promise<T> {
  const db = await connect(pool);
  const events = new TxEvents(rove, db, pool);
  let open = true;
  const finish = async (statement: string): Promise<void> => {
    let broken = true;
    open = false;
    try {
      const result = await db.query(statement);
      broken = false;
      // PostgreSQL answers so, and with no error, if a statement has failed.
      if ("command" in result && result.command !== statement) throw new Error("rove: the transaction was rolled back");
    } finally {
      db.release(broken);
      if (!broken) db.off("error", ignore);
    }
  };
  try {
    await db.query("BEGIN");
    const result = await work(including(db, events), events);
    await events.commit(() => finish("COMMIT"));
    return result;
  } finally {
    events.end();
    if (open) await finish("ROLLBACK").catch(ignore);
  }
}

function ignore(): void {}
