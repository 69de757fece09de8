import { Writer } from "./bytes.js";
import { type Clock, type EventID, forget, nameOf } from "./clock.js";
import { UnnamedDrops } from "./filter.js";
import { encodeEvent, type Hello, Kind, MAX_EVENT_BYTES, retainOf, type StampedEvent } from "./frames.js";
import { KeyTable } from "./keys.js";
import { Notes } from "./notes.js";
import { RoveError, type Settings } from "./options.js";
import { OVERHEAD, Ring } from "./ring.js";

export const CLOSED = "rove: the client is closed";
const FULL = "the buffer is full";
/** Notices that lie so close are counted together. */
const RUN_BYTES = 4096;

/** What emitting made of an event. One that was dropped on the spot uses up its ID all the same. */
export interface Receipt extends EventID {
  readonly dropped: boolean;
}

/** Counters. `emitted` is always `acked + conflicts + dropped + buffered`. */
export type Stats = Ledger["counts"] &
  Record<"acked" | "conflicts" | "refused" | "buffered" | "bufferedBytes" | "evicted", number>;

/** Stamps events, and puts each in the ring or accounts for its drop. */
export class Ledger {
  readonly ring: Ring;
  readonly notes: Notes;
  /** Those that need no drainer. */
  readonly counts = { emitted: 0, dropped: 0, filtered: 0, joins: 0, forgotten: 0, resent: 0, connects: 0 };
  /** That of the node last connected to. */
  hello: Hello = { node: 0, retainMs: 0 };
  closed = false;

  readonly #keys: KeyTable;
  readonly #unnamed = new UnnamedDrops();
  readonly #noticeLimit: number;
  /** The bytes of notices and notes that are not free, and that take nothing from the buffer. */
  #apart = 0;
  readonly #runs: { end: number; size: number }[] = [];
  /** The ring's tail at the last drop that went into the filter. */
  #unnamedTo = 0;
  #reported = 0;
  /** Where the latest end begins, and where the ring ended with it. */
  #end = { at: 0, tail: -1 };
  #complainedAt = -Infinity;

  constructor(
    private readonly settings: Settings,
    onNotes: () => void,
  ) {
    this.ring = new Ring(settings);
    this.#noticeLimit = settings.bufferBytes + settings.dropBytes;
    // A note that finds no room makes its readers unsure once this process has forgotten it.
    const store = (payload: Buffer): unknown =>
      this.closed || this.#append(Kind.notes, payload) || this.#appendApart(Kind.notes, payload);
    this.notes = new Notes(settings.process, store, onNotes);
    this.#keys = new KeyTable(settings.process, settings.keys);
  }

  stats(): Stats {
    this.ring.look();
    const { acked, conflicts, refused } = this.ring.progress;
    const dropped = this.counts.dropped + this.ring.progress.dropped;
    const buffered = Math.max(this.counts.emitted - acked - conflicts - dropped, 0);
    const [bufferedBytes, { evicted }] = [this.closed ? 0 : this.ring.used, this.#keys];
    return { ...this.counts, acked, conflicts, refused, dropped, buffered, bufferedBytes, evicted };
  }

  /** A drainer that has no node yet gives the id 0. */
  greet(hello: Hello): void {
    if (hello.node === 0) return;
    this.hello = hello;
    this.counts.connects++;
  }

  /** Counts and reports a loss of context. */
  forgot(cause: string): void {
    this.counts.forgotten++;
    this.settings.onError(new RoveError("forgotten", `causal context was lost: ${cause}`));
  }

  /** Stamps and stores an event. `attrs` is JSON, or the error that making it gave. */
  emit(past: Clock, type: string, attrs: string | Error): Receipt {
    const { entity, key } = past;
    const state = this.#keys.use(nameOf(entity, key), retainOf(this.hello, entity));
    const [source, seq] = [state.source, ++state.seq];
    const resumes = seq === 1 && this.#keys.mayResume(state);
    if (resumes && this.#unnamed.has(entity, key)) past = forget(past);
    const after = past.latest.filter((id) => id.source !== source);
    const followed = after.map((id) => `${id.source} ${id.seq}`).join();
    const news = seq === 1 || (after.length > 0 && followed !== state.followed);
    if (news) state.followed = followed;
    const hint = news ? past.hint : this.hello.node;
    const event = { entity, key, type, source, seq, after, hint, resumes, dropped: false };
    const obstacle = this.#store(event, attrs);
    this.counts.emitted++;
    if (obstacle) this.#drop(event, obstacle);
    return { source, seq, dropped: !!obstacle };
  }

  /** Returns why it could not, if so. */
  #store(event: StampedEvent, attrs: string | Error): string {
    if (this.closed) return CLOSED;
    if (attrs instanceof Error) return `the attributes are not JSON: ${attrs.message}`;
    const data = encodeEvent(event, attrs);
    if (data.length > MAX_EVENT_BYTES) return `an event passes the limit of ${MAX_EVENT_BYTES} bytes`;
    return this.#append(Kind.events, data) ? "" : FULL;
  }

  /** Appends a record if the buffer has room. */
  #append(kind: number, payload: Buffer): boolean {
    return this.ring.append(kind, payload, this.settings.bufferBytes + (this.#apart && this.#countApart()));
  }

  /** Uses the room for notices. If they could use the buffer, they would take all that is freed in an overload. */
  #appendApart(kind: number, payload: Buffer): boolean {
    const [size, { dropBytes }] = [OVERHEAD + payload.length, this.settings];
    if (this.#countApart() + size > dropBytes) return false;
    this.ring.append(kind, payload);
    this.#apart += size;
    const [last, end] = [this.#runs.at(-1), this.ring.tail];
    const isClose = last && Math.floor(last.end / RUN_BYTES) === Math.floor(end / RUN_BYTES);
    if (isClose) [last.end, last.size] = [end, last.size + size];
    else this.#runs.push({ end, size });
    return true;
  }

  #countApart(): number {
    this.ring.look();
    while (this.#runs[0] && this.#runs[0].end <= this.ring.progress.free) this.#apart -= this.#runs.shift()!.size;
    return this.#apart;
  }

  /** Stores a notice in an event's place, or failing that puts its key in the filter. */
  #drop(event: StampedEvent, cause: string): void {
    this.counts.dropped++;
    if (this.closed) return;
    if (performance.now() - this.#complainedAt > 1000) {
      this.#complainedAt = performance.now();
      this.settings.onError(new RoveError("dropped", `events were dropped: ${cause}`));
    }
    const notice = encodeEvent({ ...event, type: "", after: [], hint: 0, resumes: false, dropped: true }, "");
    if (notice.length > MAX_EVENT_BYTES || !event.entity || !event.key) return; // no monitor can have such a name
    // A notice costs the cluster more than its event. So once they have filled their room, an overflow gets no more.
    const lasts = cause === FULL && this.ring.progress.free < this.#unnamedTo;
    if (!lasts && this.#appendApart(Kind.events, notice)) return;
    this.#unnamedTo = this.ring.tail;
    this.counts.filtered++;
    this.#unnamed.add(event.entity, event.key);
    this.ring.listEntities([...this.#unnamed.unreported.keys()]);
  }

  /** Appends the count and the filters of drops, and returns whether they had room. */
  storeDrops(): boolean {
    const total = this.counts.dropped;
    if (total === this.#reported) return true;
    if (this.ring.used > 2 * this.#noticeLimit) return false;
    for (const report of this.#unnamed.takeReports()) this.ring.append(Kind.filter, report);
    this.ring.listEntities([]);
    const count = new Writer(64).uint(total - this.#reported).uint(total);
    this.#reported = total;
    return this.ring.append(Kind.drops, count.text(this.settings.process).bytes());
  }

  get isSettled(): boolean {
    return this.ring.progress.settled >= this.ring.tail && this.counts.dropped === this.#reported;
  }

  /** Whether the last record is an end, and all before that are settled. */
  get isOver(): boolean {
    return this.ring.tail === this.#end.tail && this.ring.progress.settled >= this.#end.at;
  }

  /** Says that the process may vanish now, and returns the position of that record. */
  end(): number {
    const at = this.ring.tail;
    if (at > this.#end.tail && this.ring.append(Kind.end)) this.#end = { at, tail: this.ring.tail };
    return this.#end.at;
  }

  /** Counts all that is unanswered, now and later, as dropped, unless the file has it. */
  close(): void {
    if (!this.closed && this.ring.inMemory > 0) this.counts.dropped += this.stats().buffered;
    this.closed = true;
    this.ring.close();
  }
}
