import { asName, type Attrs, toJSON } from "./attrs.js";
import type { Client } from "./client.js";
import { LOST } from "./clock.js";
import { type Flow, flows, inFlow } from "./flow.js";
import { expect, lateEvents } from "./late.js";
import { askUntilAnswered, call, type Queryable, type StoredEvent } from "./outbox.js";
import { distinct, type Key, nameEachOther } from "./several.js";
import { Token } from "./token.js";

/** The events that a transaction would commit. */
interface Pending {
  readonly transaction: string;
  readonly events: StoredEvent[];
  /** Triggers may write more during the commit. */
  readonly late?: boolean;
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
  rove.absorb(tokenAfter(await call(db, "latest", wanted)).toString());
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
  /** The transaction's id, once the writes so far have ended. */
  #transaction: Promise<string | undefined> = Promise.resolve(undefined);
  #ended = false;

  /** `inside` runs in the open transaction, and `outside` on the pool that it came from. */
  constructor(
    private readonly rove: Client,
    private readonly inside: Queryable,
    private readonly outside: Queryable,
  ) {}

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
    if (!this.#ended) this.#flows.add(flows.getStore());
  }

  #write(keys: readonly Key[], type: string, attrs: string): Promise<string> {
    this.#mustBeOpen();
    this.include();
    const past = this.rove.past();
    const events = keys.map(([entity, key]) => {
      const after = afterOf(past, entity, key);
      return { entity, key, type: asName(type), attrs: attrs.trim(), after };
    });
    const written = call<string>(this.inside, "emit_all", events);
    this.#transaction = Promise.all([this.#transaction, written.catch(() => undefined)]).then(([a, b]) => a ?? b);
    return written;
  }

  /**
   * `Client.export` with this transaction's events so far. Store the text only in the same transaction, such as with
   * a message in an outbox of your own.
   */
  async export(): Promise<string> {
    this.#mustBeOpen();
    const own = tokenAfter((await call<Pending>(this.inside, "pending", (await this.#transaction) ?? "")).events);
    // The events are added after narrowing, since a join event must not follow what may yet be rolled back.
    return this.rove.past().join(own).toString();
  }

  /**
   * Calls `commit`, which must commit the transaction and give its connection back, and then adds the events to the
   * flow. If it fails before that call, the transaction is left for the caller to roll back. Flush an ORM first: a
   * statement that `commit` runs can fail the transaction if it writes an event, as through a trigger.
   *
   * A commit that fails may still have taken effect, so this then asks the database. If it gets no answer in 5 s, the
   * flow's later events for these keys are inconclusive. It throws the commit's error either way.
   */
  async commit(commit: () => PromiseLike<unknown>): Promise<void> {
    this.#mustBeOpen();
    this.end();
    const pending = await call<Pending>(this.inside, "hand_over", (await this.#transaction) ?? "");
    await this.#commit(this.inside, pending, commit);
  }

  /**
   * Gives `commit` for `transaction` alone, whose function runs nothing but COMMIT. Unless it is the last, more may
   * come. It runs on `db`, and waits for no write that is asked for later, since such a write waits for it.
   */
  static committer(
    events: TxEvents,
    last: boolean,
    db: Queryable,
  ): (commit: () => PromiseLike<unknown>) => Promise<void> {
    events.#mustBeOpen();
    if (last) events.end();
    const transaction = events.#transaction;
    return async (commit) => events.#commit(db, await call(db, "finish", (await transaction) ?? ""), commit);
  }

  async #commit(inside: Queryable, pending: Pending, commit: () => PromiseLike<unknown>): Promise<void> {
    await this.#link(
      inside,
      pending.events.filter((event) => event.unlinked),
    );
    const ticket = pending.late && (await expect(inside, this.#past()));
    let failed = true;
    try {
      await commit();
      failed = false;
    } finally {
      const late = ticket ? await lateEvents(inside, this.outside, ticket, failed) : [];
      if (late) {
        const events = failed && pending.events.length > 0 ? await this.#outcome(pending) : pending.events;
        this.#absorb([...events, ...late]);
      } else {
        const cause = `the database's table rove.late has not said which events transaction ${pending.transaction} committed`;
        for (const flow of this.#flows) inFlow(flow, () => this.rove.lose(cause));
      }
    }
  }

  #past(): Token {
    return Token.empty.join(...Array.from(this.#flows, (flow) => inFlow(flow, () => this.rove.past())));
  }

  /** Makes the events that SQL wrote, as in a trigger, follow the flows. */
  async #link(inside: Queryable, events: readonly StoredEvent[]): Promise<void> {
    if (events.length === 0) return;
    const past = this.#past();
    const links = events
      .map(({ entity, key, unlinked }) => ({ place: unlinked, after: afterOf(past, entity, key) }))
      .filter(({ after }) => Object.keys(after).length > 0);
    if (links.length > 0) await call(inside, "link", links);
  }

  /** Refuses further events. Call it at a rollback, if the connection then goes back to a pool. */
  end(): void {
    this.#ended = true;
  }

  #mustBeOpen(): void {
    if (this.#ended) throw new Error("rove: the transaction has ended");
  }

  #absorb(events: readonly StoredEvent[]): void {
    const token = tokenAfter(events);
    if (token.isEmpty) return;
    for (const flow of this.#flows) {
      if (flow) {
        flow.absorb(token); // as text it could pass a token's limit
        flow.client = this.rove;
      } else inFlow(flow, () => this.rove.absorb(token.toString()));
    }
  }

  /** What a flow must follow after a failed commit. */
  async #outcome(pending: Pending): Promise<StoredEvent[]> {
    const committed = await askUntilAnswered(() => call<StoredEvent[] | null>(this.outside, "outcome", pending));
    if (committed) return committed;
    const lost = pending.events.map((event) => ({ ...event, ...LOST }));
    this.rove.lose(`the database has not said whether transaction ${pending.transaction} committed`, tokenAfter(lost));
    return lost;
  }
}

/** Says why a name counts as empty. A write goes to the database first, so that it fails the transaction. */
function checkNames(names: readonly unknown[]): void {
  const bad = names.find((name) => typeof name === "string" && !name.isWellFormed());
  if (bad) throw new Error(`rove: the name ${JSON.stringify(bad)} has half a surrogate pair`);
}

function afterOf(past: Token, entity: string, key: string): Record<string, number> {
  const { latest } = past.clock(entity, key);
  return Object.fromEntries(latest.map((id) => [id.source, id.seq]));
}

function jsonOf(attrs: Attrs | undefined): string {
  const json = toJSON(attrs);
  if (json instanceof Error) throw json;
  return json;
}
