import type { Client } from "./client.js";
import type { Queryable } from "./outbox.js";
import { begin } from "./session.js";
import { readSQL } from "./sqltext.js";
import { TxEvents } from "./transaction.js";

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

/** Tells the database that a query's events have a flow, so that those with no ticket are unsure. */
function marked(query: unknown): unknown {
  if (typeof query === "string") return `${query}\n/*rove*/`;
  const { text, submit } = query as { text: string; submit?: unknown };
  return submit ? query : Object.create(query as object, { text: { value: marked(text) } });
}

/**
 * The connection, but each of its queries includes the caller's flow in the transaction. An ORM's own transaction on it
 * ends the real one, so its COMMIT gives the flows their ticket, and the next transaction gets a new one.
 */
function including<C extends Connection>(db: C, events: TxEvents): C {
  const query = (...args: unknown[]): unknown => {
    const sql = typeof args[0] === "string" ? args[0] : (args[0] as { text?: unknown } | undefined)?.text;
    const text = readSQL(String(sql), events.isTicketed);
    events.precede(text);
    if (text.loses) args[0] = marked(args[0]);
    if (!text.ends) return Reflect.apply(db.query, db, args);

    const [settle, callback] = [events.seal(true), args.at(-1)];
    if (typeof callback === "function") {
      return Reflect.apply(
        db.query,
        db,
        args.with(-1, (...got: unknown[]) => (settle(!got[0]), callback(...got))),
      );
    }
    const result = Reflect.apply(db.query, db, args) as Partial<Promise<unknown>> | undefined;
    if (!result?.then) settle(false); // nothing tells how it ends
    result?.then?.(
      () => settle(true),
      () => settle(false),
    );
    return result;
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
  let [open, broken] = [true, false];
  let events: TxEvents | undefined;
  const finish = async (statement: string): Promise<void> => {
    [open, broken] = [false, true];
    const result = await db.query(statement);
    broken = false;
    // PostgreSQL answers so, and with no error, if a statement has failed.
    if ("command" in result && result.command !== statement) throw new Error("rove: the transaction was rolled back");
  };
  let settle: ((committed: boolean) => void) | undefined;
  try {
    const database = await begin(db);
    events = new TxEvents(rove, db, undefined, database);
    await events.enter();
    const result = await work(including(db, events), events);
    await events.resume();
    settle = events.seal(true);
    events.end();
    await finish("COMMIT");
    settle(true);
    return result;
  } finally {
    settle?.(false);
    events?.end();
    if (open) await finish("ROLLBACK").catch(ignore);
    db.release(broken);
    if (!broken) db.off("error", ignore);
  }
}

function ignore(): void {}
