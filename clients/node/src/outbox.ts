import { setTimeout as sleep } from "node:timers/promises";
import type { EventID } from "./clock.js";

/** How long a failed commit asks the database whether it took effect. */
const OUTCOME_PATIENCE_MS = 5000;
const OUTCOME_INTERVAL_MS = 50;

/** All that the client needs of a PostgreSQL driver. The pools and clients of the package `pg` are such. */
export interface Queryable {
  query(sql: string, parameters?: string[]): PromiseLike<{ rows: Record<string, unknown>[] }>;
}

/** Names an event that was written in a transaction. */
export interface StoredEvent extends EventID {
  readonly entity: string;
  readonly key: string;
  /** Its row's place, if SQL wrote it with no past. */
  readonly unlinked?: string;
}

/** Runs one of the outbox's functions, which take and return JSON. */
export async function call<T>(
  db: Queryable,
  name: string,
  argument: unknown,
  statement = `SELECT rove.${name}($1) AS result`,
): Promise<T> {
  const { rows } = await db.query(statement, [JSON.stringify(argument)]);
  return JSON.parse(String(rows[0]?.result)) as T;
}

/** Repeats a question about a commit while it fails or gives null, for at most 5 s. */
export async function askUntilAnswered<T>(ask: () => Promise<T | null>): Promise<T | null> {
  const deadline = performance.now() + OUTCOME_PATIENCE_MS;
  const asking = new AbortController();
  const timeout = sleep(OUTCOME_PATIENCE_MS, null, { signal: asking.signal }).catch(() => null);
  try {
    while (performance.now() < deadline) {
      const answer = await Promise.race([ask().catch(() => null), timeout]);
      if (answer) return answer;
      await sleep(OUTCOME_INTERVAL_MS);
    }
    return null;
  } finally {
    asking.abort();
  }
}
