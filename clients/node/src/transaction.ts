import { asName, type Attrs, toJSON } from "./attrs.js";
import type { Client } from "./client.js";
import { type Flow, flows, inFlow } from "./flow.js";
import { Gate } from "./gate.js";
import { call, type Queryable, type StoredEvent } from "./outbox.js";
import { mayHaveMoved, readsOnStandby } from "./session.js";
import { distinct, type Key, nameEachOther } from "./several.js";
import type { SqlText } from "./sqltext.js";
import { Ticket, TICKET_PROCESS, withoutTickets } from "./ticket.js";
import { Token } from "./token.js";
import { FLAG, reportsOf } from "./watch.js";

function tokenAfter(events: readonly StoredEvent[]): Token {
  // A key's events come in order, and the last stands for the others.
  return Token.of(events.map(({ entity, key, source, seq }) => ({ entity, key, latest: [{ source, seq }], hint: 0 })));
}

/**
 * Makes the current flow follow the events that transactions have committed for the keys. Call it after reading their
 * rows, if what was read leads to an event outside a transaction, or to an answer.
 */
export async function follow(rove: Client, db: Queryable, ...keys: Key[]): Promise<void> {
  checkNames(keys.flat());
  const wanted = distinct(keys).map(([entity, key]) => ({ entity, key }));
  rove.follow(tokenAfter(await call(db, "latest", wanted)));
}

/**
 * Writes events inside one PostgreSQL transaction, so that they exist exactly if it commits. `rove outbox relay` takes
 * them to the cluster. With the package `pg`, use `transaction`.
 *
 * No flow hears of an event before its commit, so nothing ever waits for one that was rolled back.
 */
export class TxEvents {
  /** The flow that began the transaction, and any other that emitted or ran a statement. */
  readonly #flows = new Set<Flow | undefined>([flows.getStore()]);
  #database: string | undefined;
  readonly #ownsStart: boolean;
  /** Without it, nothing shows whether a later transaction on the connection is another's. */
  readonly #lease: unknown;
  #ticket: Ticket | undefined;
  /** The ticket of the transaction that gave the database's name. */
  #first: number | undefined;
  /** Settles once the database has the ticket. */
  #entered: Promise<unknown> | undefined;
  /** Statements may have run in an open transaction that has no ticket. */
  #gap = false;
  #ended = false;

  /**
   * `inside` runs in the open transaction, and is given one query at once. `_outside` is not used. Only `transaction`,
   * which has just begun one, gives the database's name.
   */
  constructor(
    private readonly rove: Client,
    private readonly inside: Queryable,
    _outside?: Queryable,
    database?: string,
  ) {
    [this.#database, this.#ownsStart] = [database, database !== undefined];
    this.#lease = inside.release;
    void this.enter();
  }

  /** @internal Makes sure that the database has a ticket. After a failure, the next call tries again. */
  enter(): Promise<unknown> {
    if (this.#ended) return Promise.reject(new Error("rove: the transaction has ended"));
    if (this.#entered) return this.#entered;
    this.#ticket ??= new Ticket(this.rove, () => this.#past(), this.#database);
    const entered = (this.#entered = this.#announce(this.#ticket));
    entered.catch(() => this.#entered === entered && (this.#entered = undefined));
    return entered;
  }

  /** @internal Whether the open transaction has a ticket, or gets one before its commit. */
  get isTicketed(): boolean {
    return !!this.#ticket || this.#gap;
  }

  /** @internal Precedes a query of the program's. */
  precede(text: SqlText): void {
    this.include();
    if (text.ends) void this.resume();
    if (text.begins) {
      this.#dropEscaped();
      this.#entered = undefined; // the database may lack the ticket afterwards
    } else if (!text.ends || text.hasSeveral) {
      this.enter().catch(() => {}); // the query fails too
    }
    if (text.prepares && this.#ticket) this.#ticket.prepared = true;
    if (text.hides) this.#gap = true;
    if (text.loses)
      this.#lose("one text of SQL has a whole transaction that the library did not begin; send it in parts");
  }

  /** @internal Precedes a commit. If the open transaction has no ticket, as after a reset or a new start, it gets one. */
  async resume(): Promise<void> {
    if (this.#hasMovedOn()) {
      this.#dropEscaped();
      this.#gap = true;
    }
    if (this.#gap) await this.enter().catch(() => {}); // the commit fails too
  }

  /** A server or a pooler may not report a transaction's end. */
  async #askForTicket(): Promise<void> {
    const ticket = this.#ticket;
    if (!ticket?.gate?.isHidden()) return;
    const sql = "SELECT strpos(coalesce(current_setting('rove.flow', true), ''), $1)::text AS result";
    const asked = this.inside.query(sql, ticket.sources.slice(-1)); // the last is not a savepoint's
    const answer = await Promise.resolve(asked).catch(() => {}); // the commit fails too
    if (answer?.rows[0]?.result === "0") ticket.gate.escape();
  }

  #hasMovedOn(): boolean {
    return !!this.#ticket?.gate?.hasEscaped() && (this.inside.getTransactionStatus?.() ?? "T") === "T";
  }

  #lose(cause: string): void {
    for (const flow of this.#flows) inFlow(flow, () => this.rove.lose(cause));
  }

  /** Gives the flows the ticket of a begun transaction that has failed, or that the program has ended unseen. */
  #dropEscaped(): void {
    if (this.#ownsStart && this.#ticket?.gate?.hasEscaped()) this.seal(true)(true);
  }

  async #announce(ticket: Ticket): Promise<void> {
    const { rove, inside } = this;
    const reports = reportsOf(inside);
    const isLate = !this.#ownsStart || (this.#gap && ticket.sources.length === 0);
    this.#gap = false;
    if (!isLate) {
      // Unlike a query, SET takes no snapshot and needs no privilege. So the program may still choose an isolation level or a role.
      ticket.sources = [`?${this.#database}/${TICKET_PROCESS}?${ticket.number}`];
      if ((this.#first ??= ticket.number) !== ticket.number)
        void mayHaveMoved(inside, this.#database).then((moved) => (ticket.astray ||= moved));
      const set = inside.query(`SET LOCAL rove.flow = '${ticket.token} ${ticket.sources[0]}'; SET LOCAL ${FLAG} = on`);
      const [watched, reads] = await Promise.all([reports?.enter(set), readsOnStandby(inside, this.#database), set]);
      if (reads) ticket.sources = [];
      else if (watched) ticket.guard(() => Gate.ofBegun(ticket.sources, watched));
    } else {
      const given = { process: TICKET_PROCESS, call: ticket.number, token: ticket.token, flag: !!reports };
      const entry = call<string[]>(inside, "enter", given);
      const [watched, sources] = await Promise.all([reports?.enter(entry), entry]);
      [ticket.sources, this.#database] = [sources, sources[0]?.slice(1).split("/")[0]];
      if (sources.length === 0) return;
      if (!this.#ownsStart) ticket.guard(() => Gate.ofAttached(sources, watched, rove, inside));
      else if (watched) ticket.guard(() => Gate.ofBegun(sources, watched));
    }
    for (const flow of this.#flows) ticket.gate?.warn(flow, rove);
  }

  /**
   * Writes an event that follows the key's events in the current flow, and all that this database has for the key. It
   * locks the key until the transaction ends. So like an UPDATE it may wait, or fail with a deadlock or a
   * serialization failure.
   */
  async emit(entity: string, key: string, type: string, attrs?: Attrs): Promise<void> {
    await this.#write(distinct([[entity, key]]), type, jsonOf(attrs)).finally(() => checkNames([entity, key, type]));
  }

  /** `emit` for several keys, whose events name each other as in `Client.emitAll`. */
  async emitAll(keys: readonly Key[], type: string, attrs?: Attrs): Promise<void> {
    const all = distinct(keys);
    await this.#write(all, type, nameEachOther(all, jsonOf(attrs))).finally(() => checkNames([...keys.flat(), type]));
  }

  /**
   * Makes the events that SQL writes in this transaction, as in a trigger, follow the current flow too, and that flow
   * follow the commit. Call it if statements run in another flow, such as in `import`. `transaction` does so by itself.
   */
  include(): void {
    const flow = flows.getStore();
    if (this.#ended || this.#flows.has(flow)) return;
    this.#flows.add(flow);
    this.#ticket?.gate?.warn(flow, this.rove);
  }

  async #write(keys: readonly Key[], type: string, attrs: string): Promise<void> {
    const entered = this.enter();
    this.include();
    const past = this.rove.past();
    if (!this.#ownsStart) await entered; // `pg` keeps the order of queries, also of those that are not awaited
    const events = keys.map(([entity, key]) => {
      const { latest } = withoutTickets(past.only(entity, key), this.#database).clock(entity, key);
      const after = Object.fromEntries(latest.map((id) => [id.source, id.seq]));
      return { entity, key, type: asName(type), attrs: attrs.trim(), after, entered: true };
    });
    await call(this.inside, "emit_all", events);
  }

  /**
   * `Client.export` with this transaction's events, also its later ones. Store the text only in the same transaction,
   * such as with a message in an outbox of your own.
   */
  async export(): Promise<string> {
    await this.enter();
    const own = this.#ticket?.sources.at(-1); // the last is not a savepoint's
    const { events, tickets } = await call<{ events: StoredEvent[]; tickets?: string[] }>(this.inside, "pending", "");
    let past = this.rove.past().map((ids) => ids.filter((id) => !this.#ticket?.gate?.adds(id)));
    if (own && tickets?.includes(own) === false) past = past.join(Token.lost); // no ticket has the later events
    return past.join(tokenAfter(events)).toStringWith(this.#ticket?.committed.refs ?? []);
  }

  /**
   * Calls `commit`, which must commit the transaction, and throws its error. The flow then follows whatever was
   * committed, also by an ORM's flush in that function or by a deferred trigger.
   *
   * This runs no statement of its own, unless the transaction may have no ticket. If it can't be given one, it is left
   * for the caller to roll back.
   */
  async commit(commit: () => PromiseLike<unknown>): Promise<void> {
    await this.enter();
    const isOurs = !!this.#lease && this.#lease === this.inside.release;
    if (isOurs && this.inside.readyForQuery) await this.#askForTicket();
    if (this.#hasMovedOn()) {
      if (isOurs) {
        this.seal(true)(true);
        await this.enter();
      } else {
        this.#lose("a transaction has ended before its commit(); give the next its own TxEvents");
      }
    }
    const settle = this.seal(false);
    try {
      await commit();
      settle(true);
    } finally {
      settle(false);
      this.end();
    }
  }

  /** @internal Precedes a commit, and returns what must hear its outcome. With `detach`, later statements get a new ticket. */
  seal(detach: boolean): (committed: boolean) => void {
    let ticket = this.#ticket;
    ticket?.seal();
    if (detach) this.#ticket = this.#entered = undefined;
    return (committed) => {
      const references = ticket?.end(committed);
      if (this.#ticket === ticket) this.#ticket = undefined;
      ticket = undefined;
      if (references) for (const flow of this.#flows) inFlow(flow, () => this.rove.follow(references));
    };
  }

  #past(): Token {
    const pasts = Array.from(this.#flows, (flow) => inFlow(flow, () => this.rove.past()));
    return withoutTickets(Token.empty.join(...pasts), this.#database);
  }

  /** Refuses further events. Call it at a rollback, if the connection then goes back to a pool. */
  end(): void {
    this.#ended = true;
    this.#dropEscaped();
    this.#ticket?.end(false);
    this.#ticket = undefined;
  }
}

/** Says why a name counts as empty. A write goes to the database first, so that it fails the transaction. */
function checkNames(names: readonly unknown[]): void {
  const bad = names.find((name) => typeof name === "string" && !name.isWellFormed());
  if (bad) throw new Error(`rove: the name ${JSON.stringify(bad)} has half a surrogate pair`);
}

function jsonOf(attrs: Attrs | undefined): string {
  const json = toJSON(attrs);
  if (json instanceof Error) throw json;
  return json;
}
