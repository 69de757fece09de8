import type { Client } from "./client.js";
import type { Queryable } from "./outbox.js";
import { ignore, type Sealing, TxEvents } from "./transaction.js";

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

/** The names that pools have given lately. Only probes rely on them, since a seal has the true one. */
const databases = new WeakMap<object, { name: string; until: number }>();

async function likelyName(pool: object, db: Queryable): Promise<string> {
  const known = databases.get(pool);
  if (known && performance.now() < known.until) return known.name;
  const name = String((await db.query("SELECT rove.probed_name() AS result")).rows[0]?.result);
  databases.set(pool, { name, until: performance.now() + 1000 });
  return name;
}

const ONLY_COMMIT =
  /^(?:\s|\/\*[^*]*\*\/)*(?:commit|end)(?:\s+(?:work|transaction|and|no|chain))*(?:[\s;]|\/\*[^*]*\*\/)*$/i;

/**
 * The connection, but each of its queries includes the caller's flow in the transaction. One that is just a COMMIT, as
 * an ORM sends it, gets a seal.
 */
function including<C extends Connection>(db: C, events: TxEvents): C {
  const query = (...args: unknown[]): unknown => {
    const sql = typeof args[0] === "string" ? args[0] : (args[0] as { text?: unknown } | undefined)?.text;
    events.include();
    if (!ONLY_COMMIT.test(String(sql))) return Reflect.apply(db.query, db, args);

    const [{ done, settle }, callback] = [events.seal(), args.at(-1)];
    let failure: unknown; // the seal's, which has made the COMMIT a rollback
    const sealed = done.catch((error: unknown) => (failure = error));
    if (typeof callback === "function") {
      const answer = (error: unknown, ...got: unknown[]): void => {
        settle(!(error ||= failure));
        callback(error, ...got);
      };
      return Reflect.apply(db.query, db, args.with(-1, answer));
    }
    const result = Reflect.apply(db.query, db, args) as Promise<unknown> | undefined;
    if (!result?.then) return (void sealed.then(() => settle(false)), result); // nothing tells how it ends
    return Promise.all([result, done])
      .then(([answer]) => (settle(true), answer))
      .finally(() => settle(false));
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
  let sealing: Sealing | undefined;
  try {
    const database = await likelyName(pool, db);
    await db.query("BEGIN");
    events = new TxEvents(rove, db, undefined, database);
    await events.quiet();
    const result = await work(including(db, events), events);
    await events.quiet();
    sealing = events.seal();
    events.end();
    await sealing.done;
    await finish("COMMIT");
    sealing.settle(true);
    return result;
  } finally {
    sealing?.settle(false);
    if (open) await finish("ROLLBACK").catch(ignore);
    events?.end();
    db.release(broken);
    if (!broken) db.off("error", ignore);
  }
}
