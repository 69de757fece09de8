// Only the database knows a transaction's events, because of triggers and savepoints. So flows refer to it, and a relay
// answers. internal/tools/outbox/doc.go describes entries, probes, seals and tickets.
import { randomBytes } from "node:crypto";
import type { Client } from "./client.js";
import { type EventID, UNREAD } from "./clock.js";
import type { Body, Flow } from "./flow.js";
import { Token } from "./token.js";

/** The marks of a reference to a transaction. One that has ended may have committed. */
export const [ENDED, COMMITTED] = [2, 3];
/** Bounds the token that a relay reads with each event from SQL. */
const TOKEN_BYTES = 4 << 10;
const MAX_KEYS = 100;
/** Bounds the transactions that a flow refers to anew at each event. The driver's own rollback ends none. */
const MAX_HELD = 8;

/** A process names its tickets at random, and numbers them. Its own name may not be fit for SQL. */
const PROCESS = randomBytes(8).toString("hex");
let calls = 0;

/** What names an entry or a seal to the database. */
export interface Caller {
  readonly process: string;
  readonly call: number;
  readonly service: string;
}

export function newCaller(rove: Client): Caller {
  return { process: PROCESS, call: ++calls, service: rove.service.replace(/[^\w.-]/g, "_") };
}

/** A probe or a ticket, which flows add to each event and token while its transaction may commit. */
export class Held implements Body {
  refs: readonly EventID[];
  #over = false;

  constructor(readonly source: string) {
    this.refs = [{ source, seq: UNREAD }];
  }

  isOver(): boolean {
    return this.#over;
  }

  giveTo(flow: Flow | undefined, rove: Client): void {
    const others = [...(flow?.bodies ?? [])].filter((body) => body instanceof Held && !body.isOver());
    if (others.length >= MAX_HELD) (others[0] as Held).end(UNREAD);
    flow?.hold(this, rove);
  }

  /** The flows keep it with a mark, or else drop it. */
  end(seq?: number): void {
    if (!this.#over) [this.#over, this.refs] = [true, seq ? [{ source: this.source, seq }] : []];
  }
}

/** Each ticket costs time for every key of its flow, so many go into a note. A tree of notes would make them all lossy. */
export function withFewKeys(token: Token, rove: Client): Token {
  return token.clocks.size <= MAX_KEYS || token.lossy ? token : Token.refer(rove.spill(token));
}

/** The text that a seal has of a past, and of the reference to what may come after that. */
export function sealText(past: Token, later: Token, rove: Client): string {
  const text = past.clocks.size <= TOKEN_BYTES / 16 ? past.join(later).toString() : undefined;
  return text !== undefined && text.length <= TOKEN_BYTES ? text : Token.refer(rove.spill(past)).join(later).toString();
}

/**
 * Leaves out the references to transactions of the database that has given a probe or a ticket. An event there needs
 * none, since it follows all that the database has for its key. It could even come to follow itself.
 */
export function withoutTickets(past: Token, given: string): Token {
  const database = /[^?/]+\/(?=[^/]+$)/.exec(given)?.[0];
  return database ? past.map((ids) => ids.filter(({ source }) => !source.includes(database))) : past;
}
