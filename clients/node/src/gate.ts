import type { Client } from "./client.js";
import { type EventID, UNREAD } from "./clock.js";
import type { Body, Flow } from "./flow.js";
import type { OpenNote } from "./notes.js";
import type { Queryable } from "./outbox.js";
import { Token } from "./token.js";
import type { Watched } from "./watch.js";

const MAX_WRITER_BYTES = 200;
/** Bounds the transactions that a flow refers to anew at each event. A rollback that the driver hides ends none. */
const MAX_UNSEEN = 8;

function unread(sources: readonly string[]): readonly EventID[] {
  return Token.refer(...sources.map((source) => ({ source, seq: UNREAD }))).refs;
}

/**
 * What flows hold while a ticket is open, since the program may commit unseen. It adds nothing to an event while the
 * driver shows that the transaction is open. Otherwise an attached one adds probes. A relay answers those with nothing
 * until the commit, and then with a note, which has the ticket unless the commit was the library's.
 */
export class Gate implements Body {
  #doubts: readonly EventID[];
  #note: OpenNote | undefined;
  #db: Queryable | undefined;
  /** The database has lost the ticket, or a relay has seen the commit and led a question to the note. */
  #probed = false;
  #sealed = false;
  #over = false;

  private constructor(
    private readonly ticket: readonly EventID[],
    private watched: Watched | undefined,
  ) {
    this.#doubts = ticket;
  }

  static ofBegun(sources: readonly string[], watched: Watched): Gate {
    return new Gate(unread(sources), watched);
  }

  static ofAttached(sources: readonly string[], watched: Watched | undefined, rove: Client, db: Queryable): Gate {
    const gate = new Gate(unread(sources), watched);
    gate.#db = db.getTransactionStatus && db;
    gate.#note = rove.openDoubt(() => {
      gate.#probed = true;
      return gate.#sealed ? Token.empty : Token.refer(...gate.ticket);
    });
    const [, client, call] = gate.#note.id.source.split("?");
    const probe = (source: string): string => {
      const writer = `${source.slice(1).replace("?", "~")}~${client}`;
      return Buffer.byteLength(writer) > MAX_WRITER_BYTES ? source : `?${writer}?${call}`;
    };
    gate.#doubts = unread(sources.map(probe));
    return gate;
  }

  get refs(): readonly EventID[] {
    return this.watched && !this.isOver() ? [] : this.#doubts;
  }

  isOver(): boolean {
    return this.#over || !!this.watched?.over;
  }

  adds({ source }: EventID): boolean {
    return this.refs.some((held) => held.source === source);
  }

  /** Whether the driver or a relay has shown that the transaction has ended. */
  hasEscaped(): boolean {
    return this.#probed || (this.watched?.over ?? this.#db?.getTransactionStatus?.() === "I");
  }

  /** Whether only the database can tell that. */
  isHidden(): boolean {
    return !this.watched && !this.hasEscaped();
  }

  escape(): void {
    this.#probed = true;
  }

  warn(flow: Flow | undefined, rove: Client): void {
    if (!flow) return;
    const others = [...flow.bodies].filter((body) => body instanceof Gate && !body.isOver() && body !== this);
    if (others.length >= MAX_UNSEEN) (others[0] as Gate).#over = true;
    flow.hold(this, rove);
  }

  /** Precedes the commit, and returns whether the transaction counts as open until now. */
  seal(): boolean {
    if (this.hasEscaped()) return false;
    // An ORM's hooks may emit in the function that commits an attached one, before the commit or after it.
    [this.#sealed, this.watched, this.#doubts] = [true, undefined, this.#note ? this.ticket : []];
    return true;
  }

  /** A begun transaction is rolled back next, unless it was sealed. An attached one may yet be committed. */
  end(committed = false): void {
    if (!this.#note && !this.hasEscaped()) this.#doubts = [];
    this.#sealed &&= committed; // the transaction may have been over
    this.#over = true;
    this.#note?.end();
  }
}
