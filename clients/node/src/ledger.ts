import { Writer } from "./bytes.js";
import { type Clock, type EventID, forget, nameOf } from "./clock.js";
import { type FilterFrame, UnnamedDrops } from "./filter.js";
import { encodeEvent, type Hello, Kind, MAX_EVENT_BYTES, Result, retainOf, type StampedEvent } from "./frames.js";
import { type KeyState, KeyTable } from "./keys.js";
import type { Notes } from "./notes.js";
import { RoveError, type Settings } from "./options.js";
import { Queue } from "./queue.js";
import { Stall } from "./stall.js";

/** The type of the silent events with which earlier releases stood for a wide clock. */
export const JOIN_TYPE = "rove.join";
export const CLOSED = "rove: the client is closed";
/** About what an item's objects take on the heap, beside its data. */
const ITEM_OVERHEAD = 400;
/** Stalled events leave one of so many parts of the buffer to the keys that are being acknowledged. */
const RESERVED_SHARE = 8;

/** Bounds the notes that wait to be stored. A reference to any further one is unsure once this process has forgotten it. */
const MAX_UNSTORED_BYTES = 16 << 20;

/** What emitting made of an event. One that was dropped on the spot uses up its ID all the same. */
export interface Receipt extends EventID {
  readonly dropped: boolean;
}

/** Counters. `emitted` is always `acked + conflicts + dropped + buffered`. */
export type Stats = Ledger["counts"] & { buffered: number; evicted: number };

interface Sendable {
  readonly data: Buffer;
  /** When it was first sent on the current link. */
  sentAt?: number | undefined;
}

/** An event or a notice. */
export interface EventItem extends Sendable {
  readonly kind: typeof Kind.events;
  readonly event: StampedEvent;
  readonly state: KeyState;
  /** Its place among the items that a flush waits for. */
  readonly order: number;
  /** When it is given up. */
  expiry: number;
}

/** A count of drops or a filter, which accounts for the first `upTo` of them. */
interface Report extends Sendable {
  readonly kind: typeof Kind.drops | FilterFrame["kind"];
  readonly upTo: number;
}

/** The notes of some calls that have ended. */
interface NotesItem extends Sendable {
  readonly kind: typeof Kind.notes;
  readonly order: number;
}

/** One thing to send until it is answered. */
export type Item = EventItem | Report | NotesItem;

interface Flush {
  readonly upTo: number;
  open: number;
  /** What must be reported too, known once `open` is 0. */
  drops?: { dropped: number; filtered: number };
  readonly done: (error?: Error) => void;
}

/** Stamps events, and accounts for each until it is acknowledged or the cluster knows of its drop. It does no I/O. */
export class Ledger {
  #hello: Hello = { node: 0, retainMs: 0 };
  readonly counts = {
    emitted: 0,
    acked: 0,
    conflicts: 0,
    dropped: 0,
    bufferedBytes: 0,
    refused: 0,
    filtered: 0,
    joins: 0,
    forgotten: 0,
    resent: 0,
    connects: 0,
  };
  /** The id of the node last connected to. */
  node = 0;
  closed = false;
  /** A count of drops is on its way. */
  counting = false;
  /** Items to send, oldest first. */
  queue = new Queue<Item>();
  /** The same for items that a node did not answer in time, perhaps because of their keys. */
  stalled = new Queue<Item>();
  readonly stall = new Stall();
  readonly flushes = new Set<Flush>();

  readonly #keys: KeyTable;
  readonly #unnamed = new UnnamedDrops();
  readonly #reported = { dropped: 0, filtered: 0 };
  /** The frames of the report on its way that are not acknowledged. */
  #filtersOpen = 0;
  #noticeBytes = 0;
  #unstoredBytes = 0;
  #order = 0;
  #open = 0;
  #complainedAt = -Infinity;

  constructor(
    private readonly settings: Settings,
    readonly notes: Notes,
  ) {
    this.#keys = new KeyTable(settings.process, settings.keys);
  }

  stats(): Stats {
    const { emitted, acked, conflicts, dropped } = this.counts;
    return { ...this.counts, buffered: emitted - acked - conflicts - dropped, evicted: this.#keys.evicted };
  }

  /** Notes the node that new events go to. */
  greet(hello: Hello): void {
    this.node = hello.node;
    this.#hello = hello;
    if (!this.settings.sealer.awaitsSecret) return;
    this.settings.sealer.endWait();
    this.notes.endFrame();
    this.queueNotes(0); // events that a flush waits for may refer to the tokens that have now been opened
  }

  /** Counts and reports a loss of context. */
  forgot(cause: string): void {
    this.counts.forgotten++;
    this.settings.onError(new RoveError("forgotten", `causal context was lost: ${cause}`));
  }

  /** Stamps and queues an event. `attrs` is JSON, or the error that making it gave. */
  emit(past: Clock, type: string, attrs: string | Error): Receipt {
    const { entity, key } = past;
    const state = this.#keys.hold(nameOf(entity, key), retainOf(this.#hello, entity));
    const [source, seq] = [state.source, ++state.seq];
    const resumes = seq === 1 && this.#keys.mayResume(state);
    if (resumes && this.#unnamed.has(entity, key)) past = forget(past);
    const after = past.latest.filter((id) => id.source !== source);
    const followed = after.map((id) => `${id.source} ${id.seq}`).join();
    const news = seq === 1 || (after.length > 0 && followed !== state.followed);
    if (news) state.followed = followed;
    const hint = news ? past.hint : this.node;
    return this.#submit({ entity, key, type, source, seq, after, hint, resumes, dropped: false }, attrs, state);
  }

  /** Queues the frames of notes that are ready. */
  queueNotes(order?: number): void {
    for (const data of this.notes.full.splice(0)) {
      if (this.closed || this.#unstoredBytes + data.length > MAX_UNSTORED_BYTES) continue;
      const item = { kind: Kind.notes, data, order: order ?? ++this.#order };
      for (const flush of this.flushes) if (item.order <= flush.upTo) flush.open++;
      this.#unstoredBytes += cost(item);
      this.#open++;
      this.queue.push(item);
    }
  }

  #submit(event: StampedEvent, attrs: string | Error, state: KeyState): Receipt {
    const data = encodeEvent(event, attrs instanceof Error ? "" : attrs);
    const item = {
      kind: Kind.events,
      data,
      event,
      state,
      order: ++this.#order,
      expiry: performance.now() + this.settings.giveUpMs,
    };
    const receipt = { source: event.source, seq: event.seq, dropped: true };
    this.counts.emitted++;
    this.#open++;
    if (this.closed) {
      this.counts.dropped++;
      this.#finish(item);
    } else if (attrs instanceof Error) {
      this.#drop(item, `the attributes are not JSON: ${attrs.message}`);
    } else if (data.length > MAX_EVENT_BYTES) {
      this.#drop(item, `an event passes the limit of ${MAX_EVENT_BYTES} bytes`);
    } else if (this.counts.bufferedBytes + cost(item) > this.settings.bufferBytes) {
      this.#drop(item, "the buffer is full");
    } else {
      this.counts.bufferedBytes += cost(item);
      this.queue.push(item);
      receipt.dropped = false;
    }
    return receipt;
  }

  /** Replaces an event with a notice, or failing that with an entry in the filter. */
  #drop(item: EventItem, cause?: string): void {
    this.counts.dropped++;
    if (cause && performance.now() - this.#complainedAt > 1000) {
      this.#complainedAt = performance.now();
      this.settings.onError(new RoveError("dropped", `events were dropped: ${cause}`));
    }
    const event = { ...item.event, type: "", after: [], hint: 0, resumes: false, dropped: true };
    const notice = { ...item, event, data: encodeEvent(event, ""), sentAt: undefined };
    if (notice.data.length > MAX_EVENT_BYTES) {
      this.#finish(item); // no monitor can have such a name
    } else if (this.#noticeBytes + cost(notice) > this.settings.dropBytes) {
      this.#filter(event);
      this.#finish(item);
    } else {
      this.#noticeBytes += cost(notice);
      this.queue.push(notice);
    }
  }

  /** Puts the key of a dropped event in the filters, unless no monitor can have such a name. */
  #filter({ entity, key }: StampedEvent): void {
    if (!entity || !key) return;
    this.counts.filtered++;
    this.#unnamed.add(entity, key);
  }

  #unbuffer(item: EventItem): void {
    if (item.event.dropped) this.#noticeBytes -= cost(item);
    else this.counts.bufferedBytes -= cost(item);
  }

  #finish(item: EventItem | NotesItem): void {
    if (item.kind === Kind.events) this.#keys.release(item.state);
    else this.#unstoredBytes -= cost(item);
    this.#open--;
    for (const flush of this.flushes) if (item.order <= flush.upTo) flush.open--;
  }

  /** Drops the item if it is an event that is too old to send. */
  expire(item: Item, now: number): boolean {
    if (item.kind !== Kind.events || item.event.dropped || now <= item.expiry) return false;
    this.giveUp(item, "no node acknowledged them in time");
    return true;
  }

  /** Drops an event that was buffered. */
  giveUp(item: EventItem, cause: string): void {
    this.#unbuffer(item);
    this.#drop(item, cause);
  }

  /** Drops stalled events to keep a part of the buffer free for other keys. */
  shed(stalled: Queue<Item>): void {
    const most = this.settings.bufferBytes * (1 - 1 / RESERVED_SHARE);
    for (let left = stalled.length; left > 0 && this.counts.bufferedBytes > most; left--) {
      const item = stalled.shift()!;
      if (item.kind === Kind.events && !item.event.dropped) this.giveUp(item, "the buffer is full");
      else stalled.push(item);
    }
  }

  /** Forgets the items that are on no link, unless `keep` wants them. */
  keepUnsent(keep: (item: Item) => boolean): void {
    for (const queue of [this.stalled, this.queue]) queue.prepend(queue.takeAll().filter(keep));
  }

  /** How many items are on no link. */
  get unsent(): number {
    return this.queue.length + this.stalled.length;
  }

  /** Takes an answer other than "retry". */
  settle(item: Item, result: number, cause: string): void {
    if (item.kind === Kind.notes) return this.#finish(item);
    if (item.kind !== Kind.events) {
      if (item.kind !== Kind.drops) this.#filtersOpen--;
      if (item.kind === Kind.drops) this.#reported.dropped = item.upTo;
      else if (this.#filtersOpen === 0) this.#reported.filtered = item.upTo;
      return;
    }
    const { event } = item;
    this.#unbuffer(item);
    if (result === Result.acked) {
      if (!event.dropped) this.counts.acked++;
      this.settings.onAck?.(event);
    } else if (event.dropped) {
      this.#filter(event); // its entity has no rules now, but the key may have a monitor or get one
    } else {
      const [type, entity, key] = [event.type, event.entity, event.key].map((text) =>
        JSON.stringify(text.slice(0, 100)),
      );
      cause ||= "its identity was used with other content";
      this.settings.onError(
        new RoveError("refused", `the node refused an event: ${type} of ${entity} ${key}: ${cause}`),
      );
      this.counts[result === Result.refused ? "refused" : "conflicts"]++;
      if (result === Result.refused) return this.#drop(item);
    }
    this.#finish(item);
  }

  /** Whether anything waits for answers: a flush, a hook, further items or a buffer that is filling. */
  get urgent(): boolean {
    const filling = this.counts.bufferedBytes > this.settings.bufferBytes / RESERVED_SHARE;
    return this.flushes.size > 0 || !!this.settings.onAck || this.unsent > 0 || filling;
  }

  /** Whether there is anything to send. */
  get busy(): boolean {
    return this.unsent > 0 || !this.#hasReported(this.counts);
  }

  #hasReported(drops: { dropped: number; filtered: number }): boolean {
    return this.#reported.dropped >= drops.dropped && this.#reported.filtered >= drops.filtered;
  }

  /** An item for the drops that no node has counted, if there are any. */
  takeCount(): Item | undefined {
    const upTo = this.counts.dropped;
    if (upTo <= this.#reported.dropped) return undefined;
    const data = new Writer(64).uint(upTo - this.#reported.dropped).uint(upTo);
    return { kind: Kind.drops, data: data.text(this.settings.process).bytes(), upTo };
  }

  /** Items for the drop filters, unless those are empty or earlier ones are on their way. */
  takeFilters(): Item[] {
    if (this.#filtersOpen > 0) return [];
    const reports = this.#unnamed.takeReports();
    this.#filtersOpen = reports.length;
    return reports.map((frame) => ({ ...frame, upTo: this.counts.filtered }));
  }

  /** Calls `done` once all events and ended calls so far are accounted for. It must take the flush out of `flushes`. */
  awaitAll(done: (error?: Error) => void): Flush {
    this.notes.endFrame();
    this.queueNotes();
    const flush = { upTo: this.#order, open: this.#open, done };
    this.flushes.add(flush);
    return flush;
  }

  endFlushes(): void {
    for (const flush of this.flushes) {
      if (flush.open === 0 && this.#hasReported((flush.drops ??= { ...this.counts }))) flush.done();
    }
  }

  /** Counts all that is unanswered, now and later, as dropped. */
  close(): void {
    this.closed = true;
    [this.queue, this.stalled] = [new Queue(), new Queue()];
    this.counts.dropped += this.stats().buffered;
    this.counts.bufferedBytes = 0;
    for (const flush of this.flushes) flush.done(new Error(CLOSED));
  }
}

export function cost(item: Item): number {
  return ITEM_OVERHEAD + item.data.length;
}
