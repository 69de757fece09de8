import { randomBytes } from "node:crypto";
import type { Call } from "./call.js";
import type { Client } from "./client.js";
import { counted, type EventID, UNREAD } from "./clock.js";
import { type Body, Flow, inFlow } from "./flow.js";
import type { OpenNote } from "./notes.js";
import { Token } from "./token.js";

/** The marks of a reference to a transaction. A commit can fail and yet take effect. */
const [ENDED, COMMITTED] = [2, 3];
/** Bounds the token that each event from SQL has in its row. */
const TOKEN_BYTES = 4 << 10;
const MAX_WRITER_BYTES = 200;

/** Bounds the attached transactions that a flow refers to anew at each event. A rollback ends none. */
const MAX_UNSEEN = 8;

/** A process names its tickets at random, and numbers them. Its own name may not be fit for SQL. */
export const TICKET_PROCESS = randomBytes(8).toString("hex");
let tickets = 0;

/** A rollback needs no call. */
const abandoned = new FinalizationRegistry<Call | OpenNote>((note) => note.end());

/** What the flows hold while a transaction is attached, since the program has the driver's own commit. */
class Unseen implements Body {
  over = false;

  constructor(public refs: readonly EventID[]) {}

  isOver(): boolean {
    return this.over;
  }
}

/**
 * Stands for a transaction, whose events only the database knows, because of triggers and savepoints. The flow gets it
 * as a reference, for which a relay answers. In turn, the events that SQL writes refer to a note of the flow.
 */
export class Ticket {
  readonly number = ++tickets;
  /** The flow's past, with the reference to the note. */
  readonly token: string;
  sources: readonly string[] = [];
  /** The transaction may run in another database than the sources name. */
  astray = false;
  /** The program has ended it unseen, so the gate keeps the ticket. */
  endedUnseen = false;
  readonly #first: Token;
  readonly #gained = new Flow(Token.empty, { follows: false, replies: Infinity, events: Infinity });
  readonly #note: Call;
  #unseen: Unseen | undefined;
  /** A note that has the ticket, unless the commit was seen. */
  #gate: OpenNote | undefined;
  readonly #doubt = { token: Token.empty };

  /** `past` gives that of the transaction's flows, starting with the current one. */
  constructor(
    private readonly rove: Client,
    private readonly past: () => Token,
    database: string | undefined,
  ) {
    this.#note = inFlow(this.#gained, () => rove.openCall());
    abandoned.register(this, this.#note, this);
    const reference = Token.refer({ source: this.#note.source, seq: counted(1) });
    const textOf = (token: Token): string | undefined => {
      if (token.clocks.size > TOKEN_BYTES / 16) return undefined; // too many to be worth encoding
      const text = token.join(reference).toString();
      return text.length <= TOKEN_BYTES ? text : undefined;
    };
    this.#first = withoutTickets(rove.past(), database);
    this.token =
      textOf(this.#first) ??
      textOf(withoutTickets(rove.parse(rove.header()), database)) ??
      Token.refer(rove.spill(this.#first)).join(reference).toString();
  }

  /** Makes a probe for each of an attached ticket's sources. Once the transaction has committed, a relay answers that with the gate. */
  watch(): void {
    if (this.sources.length === 0) return;
    this.#doubt.token = this.#references(UNREAD);
    this.#gate = openGate(this.rove, this.#doubt);
    abandoned.register(this, this.#gate, this);
    const [, client, call] = this.#gate.id.source.split("?");
    const probes = this.sources.map((source) => {
      const writer = `${source.slice(1).replace("?", "~")}~${client}`;
      return { source: Buffer.byteLength(writer) > MAX_WRITER_BYTES ? source : `?${writer}?${call}`, seq: UNREAD };
    });
    this.#unseen = new Unseen(Token.refer(...probes).refs);
  }

  isProbe({ source }: EventID): boolean {
    return !!this.#unseen?.refs.some((probe) => probe.source === source);
  }

  /** Has a flow hold the probes. */
  warn(flow: Flow | undefined): void {
    if (!flow || !this.#unseen) return;
    const others = [...flow.bodies].filter((body) => body instanceof Unseen && !body.over && body !== this.#unseen);
    if (others.length >= MAX_UNSEEN) (others[0] as Unseen).over = true;
    flow.hold(this.#unseen, this.rove);
  }

  #references(seq: number): Token {
    return Token.refer(...this.sources.map((source) => ({ source, seq })));
  }

  #catchUp(): void {
    this.#gained.absorb(this.past().since(this.#first), this.rove);
  }

  /** Precedes the commit. The events exist only from then, so they follow all that the flows have by now. */
  seal(): void {
    this.#catchUp();
    this.#note.wrote(1);
    // An ORM's hooks may emit in the function that commits, before the commit or after it.
    if (this.#unseen) this.#unseen.refs = this.#references(UNREAD).refs;
    if (!this.endedUnseen) this.#doubt.token = Token.empty;
  }

  /** Follows the commit or a rollback, and returns what the flows must hold. */
  end(committed: boolean): Token {
    this.#catchUp();
    this.#note.end();
    abandoned.unregister(this);
    if (this.#unseen) this.#unseen.over = true;
    if (!committed) this.#doubt.token = this.#references(UNREAD); // the transaction may have been over
    this.#gate?.end();
    const references = this.#references(committed ? COMMITTED : ENDED);
    return this.astray ? references.join(Token.lost) : references;
  }
}

/** The note must not keep its ticket from being collected. */
function openGate(rove: Client, doubt: { token: Token }): OpenNote {
  return rove.openDoubt(() => doubt.token);
}

/**
 * Leaves out the references to transactions of this database. An event there needs none, since it follows all that
 * the database has for its key. It could even come to follow itself.
 */
export function withoutTickets(past: Token, database: string | undefined): Token {
  return database ? past.map((ids) => ids.filter(({ source }: EventID) => !source.startsWith(`?${database}/`))) : past;
}
