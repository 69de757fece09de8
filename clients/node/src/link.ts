import type { Connection } from "./connection.js";
import { decodeAnswers, decodeQuestions, type Frame, Kind, Result, retainOf } from "./frames.js";
import type { AnswerTimes } from "./lateness.js";
import type { Item, Ledger } from "./ledger.js";
import type { Settings } from "./options.js";
import { Queue } from "./queue.js";

/** How often a link that has work checks on its node, and resends what the node asked for again. */
export const TICK_MS = 250;
/** What a node gets at first to connect or to acknowledge something. */
export const MIN_TIMEOUT_MS = 1000;
/** The least that a client's only URL gets. A new stream may reach another node behind it, or the same busy one. */
const LONE_TIMEOUT_MS = 2000;
/** The longest that a link waits for its oldest item. Nodes answer within 4 s of reading one. */
export const ANSWER_LIMIT_MS = 5000;
const BATCH_BYTES = 128 << 10;
const [REPLIES_IN_FRAME, MAX_QUEUED_BYTES] = [16, 16 << 20];
/** Stalled items may fill one of so many parts of the window, so that other keys still have room. */
const STALLED_SHARE = 4;
/** Gives answers time to be read, in case it was this process that stood still. */
const SECOND_LOOK_MS = 1;
/** A link with more in flight is late through its own queue, which no other node should get too. */
const MAX_REPEATS = 2048;
/** A new client may hand over fewer, so that its first burst is not doubled. */
const [FIRST_REPEATS, HISTORY_SHARE] = [8, 8];

/** A node may gather its answers while fewer items are unanswered. A well one then adds at most so long to each. */
const [DEFERRABLE_ITEMS, GATHERING_MS] = [32, 200];

/** What a sender's links share. */
export interface Shared {
  readonly ledger: Ledger;
  readonly settings: Settings;
  readonly answerTimes: AnswerTimes;
  /** Chooses a link, and sends what waits. */
  send(): void;
}

/** What a link tells its owner. */
export interface Hooks {
  /** Runs on each tick. */
  onTick(): void;
  /** Must end the link, but may first find another node. It goes on meanwhile, since perhaps only some keys are stalled. */
  leave(): void;
}

export const SILENT = "it has stopped acknowledging events";

/** Sends the ledger's items over one stream, and watches for a stall while any is unanswered. */
export class Link {
  /** Whether the node has acknowledged anything. */
  acknowledged = false;
  /** Whether it takes items from the ledger's queue. */
  active = false;
  /** Null holds the place of an item that the other link has taken. */
  readonly #sent = new Map<number, Item | null>();
  /** The numbers of those that came from the ledger's stalled items. */
  readonly #stalledItems = new Set<number>();
  #next = 0;
  #leaving = false;
  /** The node has been told that questions for this process come here. */
  #claimed = false;
  /** Answered with "retry". */
  readonly #later = new Queue<Item>();
  /** One past the highest number that was answered, and that was handed over. */
  #answeredUpTo = 0;
  #handedUpTo = 0;
  #timed: { number: number; sentAt: number } | undefined;
  /** What the node was last told. */
  #deferrable = false;
  /** The numbers of the items that it was told to answer at once all the same. */
  readonly #awaited = new Set<number>();
  #suspectedAt = 0;
  /** The node has answered nothing since items were handed over. */
  #silent = false;
  /** It was handed items, and must answer one before it hands any back, or they could go to and fro for ever. */
  #taking = false;
  /** The node has said that it is overloaded, and is not late until then. */
  #excusedUntil = 0;
  #alarm: NodeJS.Timeout | undefined;
  #watch: NodeJS.Timeout | undefined;
  #progressed = false;
  /** The node has acknowledged something since the last batch. */
  #heard = false;
  /** The last batch left new items behind. */
  #behind = false;
  /** Counted in ticks, so that a blocked event loop blames no node. */
  #stalledMs = 0;
  /** The number of the oldest unanswered item at the last tick, and how long it has been that. */
  #head: number | undefined;
  #headAgeMs = 0;
  private readonly ledger: Ledger;
  private readonly settings: Settings;

  constructor(
    private readonly connection: Connection,
    private readonly shared: Shared,
    private readonly timeoutMs: number,
    private readonly hooks: Hooks = { onTick: () => {}, leave: () => this.end(SILENT) },
  ) {
    [this.ledger, this.settings] = [shared.ledger, shared.settings];
    this.ledger.counts.connects++;
    connection.onFrame = (frame) => this.#receive(frame);
  }

  /** Resolves with the cause once the stream has ended. */
  get ended(): Promise<Error> {
    return this.connection.ended;
  }

  /** Whether the node says that events of a type can decide a verdict. */
  decides(type: string): boolean {
    return this.connection.deciding.has(type) || this.connection.deciding.has("*");
  }

  /** Makes this the link that new items go to. */
  activate(): void {
    [this.active, this.#claimed] = [true, false];
    this.ledger.greet(this.connection.hello);
    this.#queueDue();
  }

  /** Follows the stream's end, and puts back what is unanswered. */
  putBack(): void {
    clearTimeout(this.#watch);
    clearTimeout(this.#alarm);
    const [again, overdue] = [[] as Item[], performance.now() - MIN_TIMEOUT_MS];
    for (const [number, item] of this.#sent) {
      if (!item) continue;
      const stalled = this.#stalledItems.has(number) || (number < this.#answeredUpTo && item.sentAt! <= overdue);
      (stalled ? this.#later : again).push(item);
    }
    this.#requeue(again);
    this.ledger.keepUnsent((item) => {
      item.sentAt = undefined;
      if (item.kind === Kind.drops) this.ledger.counting = false; // a count is made afresh
      return item.kind !== Kind.drops;
    });
  }

  /** Puts items at the front of the queue, and those that wait for a retry among the stalled ones. */
  #requeue(again: Item[]): void {
    this.ledger.counts.resent += again.length + this.#later.length;
    this.ledger.queue.prepend(again);
    for (const item of this.#later.takeAll()) this.ledger.stalled.push(item);
  }

  /**
   * Puts the unanswered events, notices and notes at the front of the queue.
   * Reports stay, since a count of drops that reached two nodes would be counted twice.
   */
  handOver(to: Link): void {
    to.#taking = true;
    const again: Item[] = [];
    for (const [number, item] of this.#sent) {
      if (!item || isReport(item)) continue;
      this.#sent.set(number, null);
      (this.#stalledItems.has(number) ? this.#later : again).push(item);
    }
    for (const item of [...again, ...this.#later]) item.sentAt = undefined;
    this.#silent = true;
    this.shared.answerTimes.handedOver();
    this.#requeue(again);
    [this.#handedUpTo, this.#timed] = [this.#next, undefined];
  }

  /** "late" if the node is late with items that could be handed over, and "well" if it is fit to take some. */
  health(now: number): "late" | "well" | "behind" {
    const lateAt = this.#lateAt;
    if (now < lateAt) return this.#silent ? "behind" : "well";
    if (this.#suspectedAt < lateAt) this.#suspectedAt = now;
    const left = this.#suspectedAt + SECOND_LOOK_MS - now;
    if (left > 0) this.#setAlarm(left);
    const most = Math.min(FIRST_REPEATS + this.ledger.counts.acked / HISTORY_SHARE, MAX_REPEATS);
    return left <= 0 && !this.#taking && this.#sent.size <= most ? "late" : "behind";
  }

  /** When the node will be late. An item that a later one has overtaken does not count, since only its key is slow. */
  get #lateAt(): number {
    const first = Math.max(this.#answeredUpTo, this.#handedUpTo);
    const owed = (number: number): number => Math.max(this.#sent.get(number)?.sentAt ?? Infinity, this.#excusedUntil);
    let since = owed(first) + (this.#deferrable ? GATHERING_MS : 0);
    for (const number of this.#deferrable ? this.#awaited : [])
      if (number >= first) since = Math.min(since, owed(number));
    return since + this.shared.answerTimes.limitMs;
  }

  #setAlarm(afterMs: number): void {
    clearTimeout(this.#alarm);
    if (this.settings.nodes.length === 1 || afterMs === Infinity) return;
    this.#alarm = setTimeout(() => this.shared.send(), Math.ceil(afterMs)).unref();
  }

  end(cause: string, farewell = true): void {
    this.connection.end(cause, farewell);
  }

  /** Sends all that the window has room for. */
  send(): void {
    const { ledger, connection } = this;
    if (connection.socket.destroyed) return;
    // A count that waits in a frozen node's socket would be counted twice once it is resent.
    const alive = this.#heard || this.#sent.size + this.#later.length + ledger.unsent === 0;
    const count = alive && !ledger.counting && this.#sent.size < this.settings.window && ledger.takeCount();
    if (count) {
      ledger.counting = true;
      ledger.queue.prepend([count]);
    }
    if (ledger.stall.takeProof() && !this.#behind) {
      for (const stalled of [ledger.stalled, this.#later]) ledger.shed(stalled);
    }
    if (!this.#claimed && ledger.notes.used) {
      this.#claimed = true;
      connection.write(Kind.writer, [Buffer.from(this.settings.process)]);
    }
    const next = this.#next;
    while (this.#source) this.#sendBatch();
    this.#tellPatience(this.#next > next);
    [this.#heard, this.#behind] = [false, ledger.queue.length > 0];
    connection.flush();
    ledger.endFlushes();
    this.#keepWatch();
  }

  get #mayDefer(): boolean {
    return !this.ledger.urgent && this.#sent.size < Math.min(DEFERRABLE_ITEMS, this.settings.window / 4);
  }

  /** Lets the cluster batch commits and answers while nothing waits for them. Saying so is not worth a write of its own. */
  #tellPatience(writing: boolean): void {
    const deferrable = this.#mayDefer;
    if (deferrable === this.#deferrable || (deferrable && !writing)) return;
    this.#deferrable = deferrable;
    if (deferrable) this.#timed = undefined;
    else this.#excusedUntil = Math.max(this.#excusedUntil, performance.now());
    this.connection.write(Kind.deferral, [Buffer.of(Number(deferrable))]);
  }

  /** The queue that the next item comes from, if there is one with room in the window. */
  get #source(): Queue<Item> | undefined {
    const { queue, stalled } = this.ledger;
    if (this.#sent.size >= this.settings.window) return undefined;
    if (stalled.length > 0 && STALLED_SHARE * this.#stalledItems.size < this.settings.window) return stalled;
    return queue.length > 0 ? queue : undefined;
  }

  #keepWatch(): void {
    if (this.#busy) this.#watch ??= setTimeout(() => this.tick(), TICK_MS).unref();
    const lateAt = this.#lateAt;
    if (this.#suspectedAt < lateAt) this.#setAlarm(Math.max(lateAt - performance.now(), 1)); // timers can fire early
  }

  /** Writes a run of items, with as many events in a frame as can share one. */
  #sendBatch(): void {
    const now = performance.now();
    let [events, wasAwaited] = [[] as Buffer[], false];
    const endFrame = (): void => {
      if (events.length > 0 && wasAwaited) this.connection.write(Kind.awaited);
      if (events.length > 0) this.connection.write(Kind.events, events);
      events = [];
    };
    for (let size = 0; size < BATCH_BYTES;) {
      const source = this.#source;
      const item = source?.shift();
      if (!item) break;
      if (this.ledger.expire(item, now)) continue;
      // Only a prompt answer shows that no second node is needed.
      const awaited =
        item.kind === Kind.events &&
        this.settings.nodes.length > 1 &&
        this.#sent.size < DEFERRABLE_ITEMS &&
        this.decides(item.event.type);
      if (awaited) this.#awaited.add(this.#next);
      if (source === this.ledger.stalled) this.#stalledItems.add(this.#next);
      item.sentAt ??= now;
      if (awaited || !this.#deferrable) this.#timed ??= { number: this.#next, sentAt: now };
      this.#sent.set(this.#next++, item);
      size += item.data.length;
      if (item.kind !== Kind.events || awaited !== wasAwaited) endFrame();
      wasAwaited = awaited;
      if (item.kind === Kind.events) {
        events.push(item.data);
        // A later repeat might start a new monitor, and get a second verdict.
        item.expiry = Math.min(item.expiry, now + retainOf(this.connection.hello, item.event.entity) / 2);
      } else this.connection.write(item.kind, [item.data]);
    }
    endFrame();
  }

  #queueDue(): void {
    this.#requeue([]);
    this.ledger.queue.prepend(this.ledger.takeFilters());
  }

  #receive({ kind, payload }: Frame): void {
    if (kind === Kind.goodbye) throw new Error(`it ended the stream: ${JSON.stringify(payload.toString())}`);
    if (kind === Kind.questions) return this.#reply(payload);
    if (kind !== Kind.answers) throw new Error(`it sent a frame of kind ${kind}`);
    this.#silent = false;
    if (payload.length === 0) {
      // The node is overloaded, and acknowledges others' events. Repeats would only add to that.
      this.#progressed = true;
      this.#excusedUntil = performance.now() + MIN_TIMEOUT_MS;
    }
    const now = performance.now();
    for (const { first, count, result, cause } of decodeAnswers(payload)) {
      for (let number = first; number < first + count; number++) {
        const item = this.#sent.get(number);
        if (item === undefined) throw new Error(`it answered item ${number}, which is not awaited`);
        this.#sent.delete(number);
        this.#awaited.delete(number);
        const wasStalled = this.#stalledItems.delete(number);
        this.#answeredUpTo = Math.max(this.#answeredUpTo, number + 1);
        if (item === null) {
          this.#progressed ||= result !== Result.retry;
          continue;
        }
        this.#taking = false;
        if (number === this.#timed?.number) {
          this.shared.answerTimes.add(performance.now() - this.#timed.sentAt);
          this.#timed = undefined;
        }
        if (result === Result.retry || (isReport(item) && result !== Result.acked)) {
          if (item.kind === Kind.events) this.ledger.stall.retried(now);
          this.#later.push(item);
          continue;
        }
        if (item.kind === Kind.events) this.ledger.stall.taken(wasStalled || now - item.sentAt! >= MIN_TIMEOUT_MS, now);
        this.ledger.settle(item, result, cause);
        // Even a node that can store nothing takes a count, or a frame with no notes.
        if (item.kind === Kind.drops) this.ledger.counting = false;
        else if (item.data !== this.ledger.notes.probe) this.#heard = this.#progressed = this.acknowledged = true;
      }
    }
    this.#keepWatch();
    this.shared.send();
  }

  /** A node that is not reading gets no more replies. It asks again. */
  #reply(payload: Buffer): void {
    if (this.connection.socket.writableLength > MAX_QUEUED_BYTES) return;
    const replies = decodeQuestions(payload).map((question) => this.ledger.notes.reply(question));
    for (let i = 0; i < replies.length; i += REPLIES_IN_FRAME) {
      this.connection.write(Kind.replies, replies.slice(i, i + REPLIES_IN_FRAME));
    }
    this.connection.flush();
  }

  get #busy(): boolean {
    return this.#sent.size > 0 || this.#later.length > 0 || (this.active && this.ledger.busy);
  }

  tick(): void {
    clearTimeout(this.#watch);
    this.#watch = undefined;
    this.#stalledMs = this.#progressed || !this.#busy ? 0 : this.#stalledMs + TICK_MS;
    this.#progressed = false;
    const [head] = this.#sent.keys();
    this.#headAgeMs = head !== undefined && head === this.#head ? this.#headAgeMs + TICK_MS : 0;
    this.#head = head;
    this.hooks.onTick();
    if (!this.#leaving && this.#shouldLeave()) {
      this.#leaving = true;
      this.hooks.leave();
    }
    if (this.connection.socket.destroyed) return;
    this.#queueDue();
    this.#keepWatch();
    this.shared.send();
  }

  /** Whether a new stream would do better. */
  #shouldLeave(): boolean {
    const limit = performance.now() - ANSWER_LIMIT_MS;
    if (this.#headAgeMs >= ANSWER_LIMIT_MS || [...this.#later].some((item) => item.sentAt! < limit)) return true;
    const timeoutMs = this.acknowledged ? MIN_TIMEOUT_MS : this.timeoutMs;
    if (this.settings.nodes.length === 1) return this.#stalledMs >= Math.max(timeoutMs, LONE_TIMEOUT_MS);
    return this.#stalledMs >= timeoutMs || (this.#later.length > 0 && this.#stalledMs > 0);
  }
}

function isReport({ kind }: Item): boolean {
  return kind !== Kind.events && kind !== Kind.notes;
}
