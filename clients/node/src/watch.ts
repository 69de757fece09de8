import { EventEmitter } from "node:events";
import type { Queryable } from "./outbox.js";

/**
 * A ticket turns this on for its transaction, on which it has no effect. PostgreSQL 14 and later report each change of
 * it, so the driver hears of the transaction's end with the answer to whatever ends it.
 */
export const FLAG = "default_transaction_read_only";

/** A transaction whose end the server reports. */
export interface Watched {
  over: boolean;
}

/** Follows the reports on one connection of the package `pg`. */
class Reports {
  #entering = 0;
  #current: Watched | undefined;

  constructor(connection: EventEmitter) {
    connection.on("parameterStatus", (report: { parameterName: string; parameterValue: string }) => {
      if (report.parameterName !== FLAG) return;
      if (this.#current) this.#current.over = true;
      this.#current = report.parameterValue === "on" && this.#entering > 0 ? { over: false } : undefined;
    });
  }

  /** Waits for a query that turns the flag on. It returns that query's transaction, unless the server has not reported it. */
  async enter(query: PromiseLike<unknown>): Promise<Watched | undefined> {
    this.#entering++;
    try {
      await query;
      return this.#current;
    } finally {
      this.#entering--;
    }
  }
}

const all = new WeakMap<EventEmitter, Reports>();

/** Gives nothing for a driver that shows no reports. */
export function reportsOf(db: Queryable): Reports | undefined {
  const { connection } = db;
  if (!(connection instanceof EventEmitter)) return undefined;
  if (!all.has(connection)) all.set(connection, new Reports(connection));
  return all.get(connection);
}
