import { asName, type Attrs, toJSON } from "./attrs.js";
import type { Client } from "./client.js";
import { UNREAD } from "./clock.js";
import { type Flow, flows, inFlow } from "./flow.js";
import { call, type Queryable, type StoredEvent } from "./outbox.js";
import { distinct, type Key, nameEachOther } from "./several.js";
import { type Caller, COMMITTED, ENDED, Held, newCaller, sealText, withFewKeys, withoutTickets } from "./ticket.js";
import { Token } from "./token.js";

const FAILED_TRANSACTION = "25P02";

/** A transaction that has no seal yet. Its flows hold its probe, in case the program commits past the library. */
interface Entry {
  readonly caller: Caller;
  readonly probe: Held;
  /** It was made in a savepoint. */
  readonly nested: boolean;
}

/** The result of `rove.seal`. */
interface Sealed {
  readonly ticket: string;
  readonly covered: boolean;
  readonly missed?: boolean;
}

/** A seal that is on its way, and what must hear how its commit went. */
export interface Sealing {
  /** It fails only if the seal has failed the transaction. */
  readonly done: Promise<void>;
  settle(committed: boolean): void;
}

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
  readonly #attached: boolean;
  readonly #lease: unknown;
  #entry: Entry | undefined;
  /** What the database has while the flows are sure to hear of an event: the probe, and then the seal's ticket. */
  #known = "";
  /** Settles once the library's queries so far have. */
  #quiet: Promise<unknown>;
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
    [this.#attached, this.#lease] = [database === undefined, inside.release];
    this.#quiet = database === undefined ? this.#enter().catch(ignore) : this.#enterAtStart(database);
  }

  /** @internal Waits for the entry, and for the events so far. */
  async quiet(): Promise<void> {
    await this.#quiet;
  }

  /** Unlike a query, SET takes no snapshot and needs no privilege. So the program may still choose an isolation level or a role. */
  async #enterAtStart(database: string): Promise<void> {
    if (!database) return;
    const caller = newCaller(this.rove);
    const probe = `?${database}/${caller.process}~?${caller.call}`;
    await this.inside.query(`SET LOCAL rove.entries = '${probe}'; SET LOCAL rove.service = '${caller.service}'`);
    this.#replaceEntry({ caller, probe: new Held(probe), nested: false });
  }

  async #enter(): Promise<void> {
    const caller = newCaller(this.rove);
    const given = { ...caller, attached: this.#attached };
    const { probe, nested } = await call<{ probe: string; nested: boolean }>(this.inside, "open", given);
    if (probe) this.#replaceEntry({ caller, probe: new Held(probe), nested });
  }

  #replaceEntry(entry: Entry): void {
    this.#entry?.probe.end(UNREAD);
    [this.#entry, this.#known] = [entry, entry.probe.source];
    for (const flow of this.#flows) entry.probe.giveTo(flow, this.rove);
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
    this.#entry?.probe.giveTo(flow, this.rove);
  }

  async #write(keys: readonly Key[], type: string, attrs: string): Promise<void> {
    this.#checkOpen();
    this.include();
    const past = this.rove.past();
    const attempt = (): Promise<boolean> => {
      const events = keys.map(([entity, key]) => {
        const { latest } = withoutTickets(past.only(entity, key), this.#known).clock(entity, key);
        const after = Object.fromEntries(latest.map((id) => [id.source, id.seq]));
        return { entity, key, type: asName(type), attrs: attrs.trim(), after };
      });
      return call(this.inside, "emit_entered", { probe: this.#known, events });
    };
    // `pg` keeps the order of queries, also of those that are not awaited.
    const [earlier, first] = [this.#quiet, this.#known ? attempt() : undefined];
    const written = (async () => {
      if (await first) return;
      await earlier;
      if (!first && this.#known && (await attempt())) return;
      await this.#enter(); // a reset or a rollback has taken the entry, or the transaction is another one
      if (!(await attempt())) throw new Error("rove: an event needs an open transaction that is not read-only");
    })();
    this.#quiet = Promise.allSettled([earlier, written]);
    await written;
  }

  #checkOpen(): void {
    if (this.#ended) throw new Error("rove: the transaction has ended");
  }

  /**
   * `Client.export` with this transaction's events, also its later ones. Store the text only in the same transaction,
   * such as with a message in an outbox of your own.
   */
  async export(): Promise<string> {
    this.#checkOpen();
    await this.#quiet;
    const probe = this.#known;
    const given = { ...newCaller(this.rove), probe, before: "export" };
    const { ticket, covered, missed } = await call<Sealed>(this.inside, "seal", given);
    // The token's reader has seen the commit.
    const past = this.rove.past().map((ids) => ids.filter(({ source }) => !covered || source !== probe));
    if (missed) return past.join(this.rove.lostAt("database")).toString();
    return (ticket ? past.join(Token.refer({ source: ticket, seq: COMMITTED })) : past).toString();
  }

  /**
   * Runs one query, and then calls `commit`, which must commit the transaction, and throws its error. The flow then
   * follows whatever was committed, also by an ORM's flush in that function or by a deferred trigger.
   * If the query can't run, as while a cursor is open, the flow is unsure instead.
   */
  async commit(commit: () => PromiseLike<unknown>): Promise<void> {
    this.#checkOpen();
    await this.#quiet;
    const isFree = this.#lease === this.inside.release && this.inside.readyForQuery !== false;
    const sealing = isFree ? this.seal() : undefined;
    try {
      if (!sealing) this.#lose("its connection is in use");
      await sealing?.done;
      await commit();
      sealing?.settle(true);
    } finally {
      sealing?.settle(false);
      this.#end(UNREAD);
    }
  }

  /** @internal Precedes a commit. It queues its query at once, and later events get a new entry. */
  seal(): Sealing {
    const [rove, entry, known] = [this.rove, this.#entry, this.#known];
    [this.#entry, this.#known] = [undefined, ""];
    let held: Held | undefined;
    const pastOfAll = (): Token => {
      const pasts = Array.from(this.#flows, (flow) => inFlow(flow, () => rove.past()));
      return withoutTickets(Token.empty.join(...pasts), held?.source ?? known);
    };
    // The events exist only from the commit, so they follow all that the flows have by now.
    for (const flow of this.#flows) flow?.shorten((token) => withFewKeys(token, rove));
    const past = pastOfAll();
    // An ORM's hooks may emit in the function that commits, before the commit or after it.
    const note = this.#attached ? rove.openDoubt(() => pastOfAll().since(past)) : undefined;
    const token = sealText(past, note ? Token.refer(note.id) : Token.empty, rove);
    const before = entry?.nested ? "release" : this.#attached ? "function" : "commit";
    const given = { ...(entry?.caller ?? newCaller(rove)), probe: known, before, token };

    const take = ({ ticket, covered }: Sealed): void => {
      entry?.probe.end(covered ? undefined : UNREAD);
      if (!ticket) return;
      held = new Held(ticket);
      if (this.#attached) this.#known = ticket;
      for (const flow of this.#flows) held.giveTo(flow, rove);
    };
    const refuse = (error: { code?: unknown; severity?: unknown } | undefined): void => {
      entry?.probe.end(UNREAD);
      if (error?.code === FAILED_TRANSACTION) return;
      if (error?.severity) throw error; // the database's own, after which a COMMIT would seem to pass
      this.#lose(String(error));
    };
    let open = true;
    const settle = (committed: boolean): void => {
      if (!open) return;
      open = false;
      note?.end();
      entry?.probe.end(UNREAD);
      if (!held) return;
      held.end();
      const ticket = Token.refer({ source: held.source, seq: committed ? COMMITTED : ENDED });
      for (const flow of this.#flows) inFlow(flow, () => rove.follow(ticket));
    };
    return { done: call<Sealed>(this.inside, "seal", given).then(take, refuse), settle };
  }

  /** Nothing shows that the probe is of what is committed. */
  #lose(cause: string): void {
    const lost = this.rove.lostAt("database");
    for (const flow of this.#flows) inFlow(flow, () => this.rove.lose(`a transaction has no seal: ${cause}`, lost));
  }

  /** Refuses further events. Call it at a rollback, if the connection then goes back to a pool. */
  end(): void {
    this.#end(this.#attached ? UNREAD : ENDED); // the program may have committed it, or may yet do so
  }

  #end(mark: number): void {
    this.#ended = true;
    this.#entry?.probe.end(mark);
    this.#entry = undefined;
  }
}

export function ignore(): void {}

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
