import { randomBytes } from "node:crypto";
import type { Call } from "./call.js";
import type { Client } from "./client.js";
import { counted, type EventID, UNREAD } from "./clock.js";
import { Flow, flows, inFlow } from "./flow.js";
import type { Gate } from "./gate.js";
import { Token } from "./token.js";

/** The marks of a reference to a transaction. A commit can fail and yet take effect. */
const [ENDED, COMMITTED] = [2, 3];
/** Bounds the token that each event from SQL has in its row. */
const TOKEN_BYTES = 4 << 10;
const MAX_KEYS = 100;

/** A process names its tickets at random, and numbers them. Its own name may not be fit for SQL. */
export const TICKET_PROCESS = randomBytes(8).toString("hex");
let tickets = 0;

/** A rollback needs no call. */
const abandoned = new FinalizationRegistry<Call | Gate>((note) => note.end());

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
  /** Its commit has a second phase, which no wrapper sees. */
  prepared = false;
  readonly #first: Token;
  readonly #gained = new Flow(Token.empty, { follows: false, replies: Infinity, events: Infinity });
  readonly #note: Call;
  #gate: Gate | undefined;
  #ending = false;

  /** `past` gives that of the transaction's flows, starting with the current one. */
  constructor(
    private readonly rove: Client,
    private readonly past: () => Token,
    database: string | undefined,
  ) {
    flows.getStore()?.shorten((token) => withFewKeys(token, rove));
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

  get gate(): Gate | undefined {
    return this.#gate;
  }

  /** Takes a gate, unless it has one, or its commit was queued before the database had answered. */
  guard(open: () => Gate): void {
    if (!this.#gate && !this.#ending) abandoned.register(this, (this.#gate = open()), this);
  }

  #references(seq: number): Token {
    const references = Token.refer(...this.sources.map((source) => ({ source, seq })));
    return this.astray ? references.join(Token.lost) : references;
  }

  /** The token of one who has seen the commit. */
  get committed(): Token {
    return this.#references(COMMITTED);
  }

  #catchUp(): void {
    this.#gained.absorb(this.past().since(this.#first), this.rove);
  }

  /** Precedes the commit. The events exist only from then, so they follow all that the flows have by now. */
  seal(): void {
    this.#ending = true;
    if (this.#gate?.seal() === false) return;
    this.#catchUp();
    this.#note.wrote(1);
  }

  /** Follows the commit or a rollback, and returns what the flows must hold. */
  end(committed: boolean): Token {
    this.#ending = true;
    this.#catchUp();
    this.#note.end();
    abandoned.unregister(this);
    this.#gate?.end(committed);
    if (this.prepared) return this.#references(UNREAD);
    return committed ? this.committed : this.#references(ENDED);
  }
}

/** Each ticket costs time for every key of its flow, so many go into a note. A tree of notes would make them all lossy. */
function withFewKeys(token: Token, rove: Client): Token {
  return token.clocks.size <= MAX_KEYS || token.lossy ? token : Token.refer(rove.spill(token));
}

/**
 * Leaves out the references to transactions of this database. An event there needs none, since it follows all that
 * the database has for its key. It could even come to follow itself.
 */
export function withoutTickets(past: Token, database: string | undefined): Token {
  return database ? past.map((ids) => ids.filter(({ source }: EventID) => !source.startsWith(`?${database}/`))) : past;
}
