import type { Client } from "./client.js";
import type { Queryable } from "./outbox.js";
import { TxEvents } from "./transaction.js";
import { Turns } from "./turns.js";

/** PostgreSQL's code for a statement in a transaction that has already failed. */
const IN_FAILED_TRANSACTION = "25P02";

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

/** The members of the first argument of `query`. */
function configOf(args: readonly unknown[]): Record<string, unknown> {
  return (typeof args[0] === "string" ? { text: args[0] } : (args[0] ?? {})) as Record<string, unknown>;
}

/** Whether the arguments of `query` ask for a COMMIT alone, and for a promise. */
function isCommit(args: readonly unknown[]): boolean {
  const query = configOf(args);
  const promised = ![...args, query.callback, query.submit].some((part) => typeof part === "function");
  return promised && /^\s*(commit|end)(\s+(work|transaction))?[\s;]*$/i.test(String(query.text));
}

/**
 * The connection, but each of its queries includes the caller's flow in the transaction. An ORM's own transaction on it
 * ends the real one, so its COMMIT is linked to the flows as the last one is.
 */
function including<C extends Connection>(db: C, events: TxEvents, turns: Turns): C {
  const linked = async (run: () => unknown): Promise<unknown> => {
    const commit = TxEvents.committer(events, false, db);
    return turns.hold(async () => {
      let result: unknown;
      try {
        await commit(async () => (result = await run()));
        return result;
      } catch (error) {
        if ((error as { code?: unknown } | null)?.code !== IN_FAILED_TRANSACTION) throw error;
        return run(); // which rolls back with no error, as it does without rove
      }
    });
  };
  const query = (...args: Parameters<C["query"]>): unknown => {
    events.include();
    const run = (): unknown => Reflect.apply(db.query, db, args);
    if (isCommit(args)) return linked(run);
    if (!turns.held) return run();
    const result = turns.wait(run);
    return typeof configOf(args).submit === "function" ? args[0] : result; // pg returns a cursor itself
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
  let held = true;
  let open = true;
  const turns = new Turns();
  const inside: Queryable = { query: (...args) => turns.wait(() => db.query(...args)) };
  // After a commit that passed, a question need not wait in the pool's queue.
  const events = new TxEvents(rove, inside, {
    query: (sql, parameters) => (held ? direct(sql, parameters) : pool.query(sql, parameters)),
  });
  const release = (broken: boolean): void => {
    if (!held) return;
    held = false;
    db.release(broken);
    if (!broken) db.off("error", ignore);
  };
  const direct: Queryable["query"] = async (...args) => {
    try {
      return await db.query(...args);
    } catch (error) {
      release(true);
      throw error;
    }
  };
  const finish = async (statement: string): Promise<void> => {
    open = false;
    const result = await direct(statement);
    // PostgreSQL answers so, and with no error, if a statement has failed.
    if ("command" in result && result.command !== statement) throw new Error("rove: the transaction was rolled back");
  };
  try {
    await db.query("BEGIN");
    const result = await work(including(db, events, turns), events);
    const commit = TxEvents.committer(events, true, db);
    await turns.hold(() => commit(() => finish("COMMIT")));
    return result;
  } finally {
    events.end();
    if (open) await turns.hold(() => finish("ROLLBACK")).catch(ignore);
    release(false);
  }
}

function ignore(): void {}
