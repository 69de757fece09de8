// A late event is one that a trigger writes during a commit, when the client can no longer run a statement in the
// transaction. So the database gets the flows' past beforehand, and notes such events for the client to read afterwards.
import { createHash } from "node:crypto";
import { askUntilAnswered, call, type Queryable, type StoredEvent } from "./outbox.js";
import type { Token } from "./token.js";

/**
 * Calls rove.late_events in the role that the transaction had, since the login may have no privileges. They are checked
 * as a statement is parsed, which query_to_xml puts off until the role is set.
 */
const LATE_EVENTS_IN_ROLE = `SELECT convert_from(decode(substring(query_to_xml(
  format('SELECT encode(convert_to(rove.late_events(%L), ''UTF8''), ''hex'')', $1::text), false, false, ''
)::text FROM '<encode>(.*)</encode>'), 'hex'), 'UTF8') AS result
FROM set_config('role', $1::text::json ->> 'role', true)`;

/** Names a commit's late events. Its other members are only for passing back. */
interface Ticket {
  readonly transaction: string;
  /** The transaction's role, if it is not the login. */
  readonly role: string | null;
}

/** Tells the database what late events follow. */
export function expect(inside: Queryable, past: Token): Promise<Ticket> {
  const clocks: Record<string, string> = {};
  for (const { entity, key, latest } of past.clocks.values()) {
    const after = JSON.stringify(Object.fromEntries(latest.map((id) => [id.source, id.seq])));
    clocks[createHash("sha256").update(`${entity}\0${key}`).digest("hex")] = Buffer.from(after).toString("base64");
  }
  return call(inside, "expect", { clocks, marks: past.rest.isEmpty ? "" : "*" });
}

/** Asks which late events were committed. It gives null if the database does not say. */
export async function lateEvents(
  inside: Queryable,
  outside: Queryable,
  ticket: Ticket,
  failed: boolean,
): Promise<StoredEvent[] | null> {
  const statement = ticket.role ? LATE_EVENTS_IN_ROLE : undefined;
  const answer = await askUntilAnswered(async () => {
    const events = await call<StoredEvent[] | null>(outside, "late_events", ticket, statement);
    // If a commit has passed and left the transaction open, it was a savepoint's, and the triggers have yet to run.
    if (events || !failed) return { events };
    // No COMMIT may have been sent, as when an ORM has refused its own changes.
    return (await call<Ticket>(inside, "pending", "")).transaction === ticket.transaction ? { events: [] } : null;
  });
  return answer?.events ?? null;
}
