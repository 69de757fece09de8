// A late event is one that a trigger writes during a commit, when the client can no longer run a statement in the
// transaction. So the database gets the flows' past beforehand, and notes such events for the client to read afterwards.
import { createHash } from "node:crypto";
import { askUntilAnswered, call, type Queryable, type StoredEvent } from "./outbox.js";
import { summarized } from "./summary.js";
import { Token } from "./token.js";

/** How long the question after a commit that passed may wait, as for a connection of a busy pool. */
const POOL_PATIENCE_MS = 60_000;

/** Names a commit's late events. Its other members are only for passing back. */
interface Ticket {
  readonly transaction: string;
}

/** Tells the database what late events follow. */
export function expect(inside: Queryable, known: Token): Promise<Ticket> {
  const { rest, texts } = known.split();
  const past = texts ? rest.join(Token.lost) : rest;
  const clocks: Record<string, string> = {};
  for (const { entity, key, latest } of past.clocks.values()) {
    const after = JSON.stringify(Object.fromEntries(latest.map((id) => [id.source, id.seq])));
    clocks[createHash("sha256").update(`${entity}\0${key}`).digest("hex")] = Buffer.from(after).toString("base64");
  }
  return call(inside, "expect", { clocks, marks: past.lossy ? "*" : summarized(past.summaries) });
}

/** Asks which late events were committed. It gives null if the database does not say. */
export async function lateEvents(
  inside: Queryable,
  outside: Queryable,
  ticket: Ticket,
  failed: boolean,
): Promise<StoredEvent[] | null> {
  const ask = async (): Promise<StoredEvent[] | null> => {
    const events = await call<StoredEvent[] | null>(outside, "late_events", ticket);
    if (events) return events;
    // No COMMIT may have been sent, as when an ORM has refused its own changes.
    return (await call<Ticket>(inside, "pending", "")).transaction === ticket.transaction ? [] : null;
  };
  return askUntilAnswered(ask, failed ? undefined : POOL_PATIENCE_MS);
}
