import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "./connection.js";
import { deliver } from "./courier.js";
import { Escort } from "./escort.js";
import { HAS_NO_THREADS } from "./exit.js";
import { AnswerTimes } from "./lateness.js";
import { CLOSED, type Ledger } from "./ledger.js";
import { ANSWER_LIMIT_MS, Link, MIN_TIMEOUT_MS, SILENT } from "./link.js";
import { RoveError, type Settings } from "./options.js";
import { Relief } from "./relief.js";

const [MIN_PAUSE_MS, MAX_PAUSE_MS] = [20, 1000]; // between failed rounds of the nodes
const [MIN_RETURN_MS, MAX_RETURN_MS] = [2000, 60_000]; // between attempts to go back to the first node

/** How long the notes of ended calls wait to be stored together. */
const STORE_MS = 1000;

const RETURNING = "the first node is back";

/** A connection to one of the nodes, or why there is none. */
interface Stream<T = Connection> {
  readonly connection: T;
  readonly index: number;
}

/** Chooses a node and keeps a link to it. With nothing to send it sets no timers. */
export class Sender {
  readonly answerTimes = new AnswerTimes();
  #link: Link | undefined;
  #relief: Relief | undefined;
  #nextRush = 0;
  #linger: NodeJS.Timeout | undefined;
  #running = false;
  #stopped = false;
  #timeoutMs = MIN_TIMEOUT_MS;
  #returnMs = MIN_RETURN_MS;
  /** The stream that takes the place of the link. */
  #successor: Stream | undefined;
  readonly #dials = new AbortController();
  #store: NodeJS.Timeout | undefined;
  #storeWithNext = false;
  /** The node of the latest link. */
  #index = 0;
  readonly #escort: Escort | undefined;

  constructor(
    readonly ledger: Ledger,
    readonly settings: Settings,
    mayBlock: boolean,
  ) {
    if (mayBlock) this.#escort = new Escort(ledger, settings, () => this.send());
    this.send();
  }

  /**
   * What is written to a socket outlives a process that a signal ends. With a linger, an event that can decide a
   * verdict goes when the running code yields, but only once in that time.
   */
  sendSoon(type: string): void {
    if (this.#escort || (this.#link && this.settings.lingerMs === 0)) this.send();
    else if (this.#link?.decides(type) && performance.now() >= this.#nextRush) {
      this.#nextRush = performance.now() + this.settings.lingerMs;
      queueMicrotask(() => this.send());
    } else {
      this.#linger ??= setTimeout(() => this.send(), this.settings.lingerMs).unref();
    }
  }

  /** Stores notes within a second. While calls are open, that also shows whether the node still passes questions on. */
  storeSoon(urgent: boolean): void {
    if (urgent) this.#linger ??= setTimeout(() => this.send(), this.settings.lingerMs).unref();
    this.#storeWithNext ||= urgent;
    if (this.#escort) queueMicrotask(() => this.send());
    if (this.#stopped || this.#store) return;
    this.#store = setTimeout(() => {
      const { notes } = this.ledger;
      this.#store = undefined;
      notes.endFrame();
      if (notes.anyOpen && this.#link && notes.full.length === 0 && !this.ledger.busy) notes.full.push(notes.probe);
      this.send();
      if (notes.anyOpen) this.storeSoon(false);
    }, STORE_MS).unref();
  }

  send(): void {
    clearTimeout(this.#linger);
    if (this.#storeWithNext || this.#escort) this.ledger.notes.endFrame();
    [this.#linger, this.#storeWithNext] = [undefined, false];
    this.ledger.queueNotes();
    this.#escort?.send();
    if (this.#relief) this.#relief.send();
    else if (!this.#running && !this.#stopped && (!this.#escort || this.#needsNode)) void this.#run();
  }

  /** A node that gets no farewell counts the stream as one that may have lost events. */
  stop(farewell: boolean): void {
    this.#stopped = true;
    this.#escort?.stop(farewell);
    this.#link?.end(CLOSED, farewell);
    this.#successor?.connection.end(CLOSED, farewell);
    this.#dials.abort();
  }

  /** Sends what is left while the process exits. The open streams can't serve, since nothing reads them any more. */
  leave(deadline: number, done: () => boolean): void {
    const link = this.#link;
    this.#escort?.recall();
    if (HAS_NO_THREADS) this.#relief?.send(); // which is the only way out, though no answer will be read
    this.#relief?.close();
    link?.putBack();
    [this.#link, this.#relief] = [undefined, undefined];
    this.#index = deliver(this, this.#index, deadline, done); // each event of a later listener comes here again
    link?.end(CLOSED, done());
    this.stop(done());
  }

  /** Goes from node to node, until a link ends with nothing left to send, and no questions to expect. */
  async #run(): Promise<void> {
    const { nodes } = this.settings;
    let [index, failures] = [0, 0];
    this.#running = true;
    do {
      const { connection, index: tried } = this.#successor ?? (await this.#dialFrom(index));
      [this.#successor, index] = [undefined, tried];
      const { cause, acknowledged } = await this.#visit(connection, index);
      if (this.#stopped) break;
      if (acknowledged) [failures, this.#timeoutMs] = [0, MIN_TIMEOUT_MS];
      if (cause.message === RETURNING) continue;
      this.settings.onError(new RoveError("connection", `node ${nodes[index]!.host}: ${cause.message}`));
      index = (index + 1) % nodes.length;
      if (++failures % nodes.length > 0) continue;
      this.#timeoutMs = Math.min(2 * this.#timeoutMs, ANSWER_LIMIT_MS);
      if (!this.#successor) await this.#rest(failures / nodes.length);
    } while (!this.#stopped && (this.#successor || this.#needsNode));
    this.#running = false;
  }

  /** Even with nothing to send, a client may have questions to answer, or lack the secret for sealed tokens. */
  get #needsNode(): boolean {
    return this.ledger.busy || this.ledger.notes.used || this.settings.sealer.awaitsSecret;
  }

  async #visit(connection: Connection | Error, index: number): Promise<{ cause: Error; acknowledged: boolean }> {
    if (connection instanceof Error) return { cause: connection, acknowledged: false };
    if (this.#stopped) connection.end(CLOSED);
    const opened = performance.now();
    let triedAt = opened;
    const link: Link = new Link(connection, this, this.#timeoutMs, {
      onTick: () => {
        if (index === 0 || performance.now() - triedAt < this.#returnMs) return;
        triedAt = performance.now();
        void this.#tryFirst(link);
      },
      leave: () => void this.#leave(link, index),
    });
    const relief = new Relief(link, index, this.settings, (second) => new Link(second, this, MIN_TIMEOUT_MS));
    [this.#link, this.#relief, this.#index] = [link, relief, index];
    link.activate();
    link.send();
    const cause = await link.ended;
    this.#link = this.#relief = undefined;
    relief.close();
    link.putBack();
    if (index === 0 && performance.now() - opened > MAX_RETURN_MS) this.#returnMs = MIN_RETURN_MS;
    return { cause, acknowledged: link.acknowledged };
  }

  /**
   * Gives a node the present timeout to take a stream. After an outage that is long, so the next nodes are tried
   * meanwhile, one more for each `MIN_TIMEOUT_MS`. It returns the first stream, or the given node's failure.
   */
  #dialFrom(first: number): Promise<Stream<Connection | Error>> {
    const [{ nodes }, timeoutMs, ended] = [this.settings, this.#timeoutMs, new AbortController()];
    const stop = AbortSignal.any([ended.signal, this.#dials.signal]);
    const count = Math.min(nodes.length, Math.floor(timeoutMs / MIN_TIMEOUT_MS));
    return new Promise((resolve) => {
      const attempt = async (index: number): Promise<void> => {
        const connection = await this.#dial(index, timeoutMs, stop);
        if (ended.signal.aborted) {
          if (!(connection instanceof Error)) connection.end("another node was quicker");
        } else if (index === first || !(connection instanceof Error)) {
          ended.abort();
          resolve({ connection, index });
        }
      };
      void attempt(first);
      for (let i = 1; i < count; i++) {
        setTimeout(() => stop.aborted || attempt((first + i) % nodes.length), i * MIN_TIMEOUT_MS).unref();
      }
    });
  }

  async #dial(index: number, timeoutMs: number, signal = this.#dials.signal): Promise<Connection | Error> {
    const began = performance.now();
    try {
      return await Connection.open(this.settings.nodes[index]!, this.settings, timeoutMs, signal);
    } catch (error) {
      // A dial keeps the process alive. One that has nothing else to do notices that in this pause.
      if (signal.aborted || performance.now() - began > MIN_PAUSE_MS)
        await sleep(MIN_PAUSE_MS, undefined, { ref: false });
      return error as Error;
    }
  }

  /** Ends the link if the first node takes streams again. */
  async #tryFirst(link: Link): Promise<void> {
    const connection = await this.#dial(0, MIN_TIMEOUT_MS);
    if (connection instanceof Error || !this.#yield(link, { connection, index: 0 }, RETURNING)) return;
    this.#returnMs = Math.min(2 * this.#returnMs, MAX_RETURN_MS);
  }

  /** Ends the link once one of the next nodes has taken a stream, or none will. */
  async #leave(link: Link, from: number): Promise<void> {
    const [{ nodes }, { signal }] = [this.settings, this.#dials];
    for (let i = 1; i <= nodes.length && this.#link === link && !signal.aborted; i++) {
      const { connection, index } = await this.#dialFrom((from + i) % nodes.length);
      if (!(connection instanceof Error)) return void this.#yield(link, { connection, index }, SILENT);
    }
    link.end(SILENT);
  }

  /** Ends the link in favour of another stream, and returns true, unless it is too late for that. */
  #yield(link: Link, to: Stream, cause: string): boolean {
    if (this.#link !== link || this.#stopped || this.#successor) {
      to.connection.end(cause);
      return false;
    }
    this.#successor = to;
    link.end(cause);
    return true;
  }

  async #rest(rounds: number): Promise<void> {
    const pause = Math.min(MIN_PAUSE_MS * 2 ** (rounds - 1), MAX_PAUSE_MS);
    await sleep((pause * (1 + Math.random())) / 2, undefined, { ref: false });
    if (this.#stopped) return;
    const now = performance.now();
    this.ledger.keepUnsent((item) => !this.ledger.expire(item, now));
  }
}
