import type { Connection } from "./connection.js";
import { decodeAnswers, encodeFrame, type Frame, Kind, Result } from "./frames.js";
import type { Item, Ledger } from "./ledger.js";
import type { Settings } from "./options.js";

/** How often a link that has work checks on its node, and resends what the node asked for again. */
const TICK_MS = 250;
/** What a node gets at first to connect or to acknowledge something. */
export const MIN_TIMEOUT_MS = 1000;
/** The least that a client's only URL gets. A new stream may reach another node behind it, or the same busy one. */
const LONE_TIMEOUT_MS = 2000;
/** The longest that a link waits for its oldest item. Nodes answer within 4 s of reading one. */
export const ANSWER_LIMIT_MS = 5000;
const BATCH_BYTES = 128 << 10;

/** Sends the ledger's items over one stream, and watches for a stall while any is unanswered. */
export class Link {
  /** Whether the node has acknowledged anything. */
  acknowledged = false;
  readonly #sent = new Map<number, Item>();
  #next = 0;
  /** Answered with "retry". */
  #later: Item[] = [];
  #counting = false;
  #watch: NodeJS.Timeout | undefined;
  #progressed = false;
  /** Counted in ticks, so that a blocked event loop blames no node. */
  #stalledMs = 0;
  /** The number of the oldest unanswered item at the last tick, and how long it has been that. */
  #head: number | undefined;
  #headAgeMs = 0;

  constructor(
    private readonly connection: Connection,
    private readonly ledger: Ledger,
    private readonly settings: Settings,
    private readonly timeoutMs: number,
    private readonly onTick: () => void,
  ) {
    connection.onFrame = (frame) => this.#receive(frame);
  }

  /** Sends until the stream ends, puts back what is unanswered, and returns the cause. */
  async run(): Promise<Error> {
    this.#sendDue();
    const cause = await this.connection.ended;
    clearTimeout(this.#watch);
    const again = [...this.#sent.values(), ...this.#later];
    this.ledger.counts.resent += again.length;
    const items = [...again, ...this.ledger.queue.takeAll()].filter((item) => item.kind !== Kind.drops); // a count is made afresh
    for (const item of items) item.sentAt = undefined;
    this.ledger.queue.prepend(items);
    return cause;
  }

  end(cause: string): void {
    this.connection.socket.destroy(new Error(cause));
  }

  /** Sends all that the window has room for. `heard` says that the node has just acknowledged something. */
  send(heard = false): void {
    const {
      ledger,
      connection: { socket },
    } = this;
    if (socket.destroyed) return;
    // A count that waits in a frozen node's socket would be counted twice once it is resent.
    const alive = heard || this.#sent.size + this.#later.length + ledger.queue.length === 0;
    const count = alive && !this.#counting && ledger.takeCount();
    if (count) {
      this.#counting = true;
      ledger.queue.prepend([count]);
    }
    socket.cork();
    while (this.#sent.size < this.settings.window && ledger.queue.length > 0) this.#sendBatch();
    socket.uncork();
    ledger.endFlushes();
    if (this.#busy) this.#watch ??= setTimeout(() => this.#tick(), TICK_MS).unref();
  }

  /** Writes a frame of events, and then any report that ended the run of them. */
  #sendBatch(): void {
    const [events, now] = [[] as Buffer[], performance.now()];
    let report: Item | undefined;
    for (let size = 0; !report && size < BATCH_BYTES && this.#sent.size < this.settings.window;) {
      const item = this.ledger.queue.shift();
      if (!item) break;
      if (this.ledger.expire(item, now)) continue;
      item.sentAt ??= now;
      this.#sent.set(this.#next++, item);
      size += item.data.length;
      if (item.kind === Kind.events) {
        events.push(item.data);
        // A later repeat might start a new monitor, and get a second verdict.
        item.expiry = Math.min(item.expiry, now + (this.connection.hello.retainMs || Infinity) / 2);
      } else report = item;
    }
    if (events.length > 0) this.connection.socket.write(encodeFrame(Kind.events, events));
    if (report) this.connection.socket.write(encodeFrame(report.kind, [report.data]));
  }

  #sendDue(): void {
    this.ledger.counts.resent += this.#later.length;
    this.ledger.queue.prepend([...this.ledger.takeFilters(), ...this.#later]);
    this.#later = [];
    this.send();
  }

  #receive({ kind, payload }: Frame): void {
    if (kind === Kind.goodbye) throw new Error(`it ended the stream: ${JSON.stringify(payload.toString())}`);
    if (kind !== Kind.answers) throw new Error(`it sent a frame of kind ${kind}`);
    let heard = false;
    for (const { first, count, result, cause } of decodeAnswers(payload)) {
      for (let number = first; number < first + count; number++) {
        const item = this.#sent.get(number);
        if (!item) throw new Error(`it answered item ${number}, which is not awaited`);
        this.#sent.delete(number);
        if (result === Result.retry || (item.kind !== Kind.events && result !== Result.acked)) {
          this.#later.push(item);
          continue;
        }
        this.ledger.settle(item, result, cause);
        if (item.kind === Kind.drops)
          this.#counting = false; // no sign of health: even a node that is cut off takes it
        else heard = this.#progressed = this.acknowledged = true;
      }
    }
    this.send(heard);
  }

  get #busy(): boolean {
    return this.#sent.size > 0 || this.#later.length > 0 || this.ledger.busy;
  }

  #tick(): void {
    this.#watch = undefined;
    this.#stalledMs = this.#progressed || !this.#busy ? 0 : this.#stalledMs + TICK_MS;
    this.#progressed = false;
    const [head] = this.#sent.keys();
    this.#headAgeMs = head !== undefined && head === this.#head ? this.#headAgeMs + TICK_MS : 0;
    this.#head = head;
    this.onTick();
    if (this.#shouldLeave()) this.end("it has stopped acknowledging events");
    else this.#sendDue();
  }

  /** Whether a new stream would do better. */
  #shouldLeave(): boolean {
    const limit = performance.now() - ANSWER_LIMIT_MS;
    if (this.#headAgeMs >= ANSWER_LIMIT_MS || this.#later.some((item) => item.sentAt! < limit)) return true;
    const timeoutMs = this.acknowledged ? MIN_TIMEOUT_MS : this.timeoutMs;
    if (this.settings.nodes.length === 1) return this.#stalledMs >= Math.max(timeoutMs, LONE_TIMEOUT_MS);
    return this.#stalledMs >= timeoutMs || (this.#later.length > 0 && this.#stalledMs > 0);
  }
}
