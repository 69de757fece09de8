import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "./connection.js";
import { AnswerTimes } from "./lateness.js";
import type { Ledger } from "./ledger.js";
import { ANSWER_LIMIT_MS, Link, MIN_TIMEOUT_MS } from "./link.js";
import { RoveError, type Settings } from "./options.js";
import { Relief } from "./relief.js";

const [MIN_PAUSE_MS, MAX_PAUSE_MS] = [20, 1000]; // between failed rounds of the nodes
const [MIN_RETURN_MS, MAX_RETURN_MS] = [2000, 60_000]; // between attempts to go back to the first node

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
  /** A stream to the first node, once that is back. */
  #first: Connection | undefined;
  #dials = new AbortController();
  /** How long the dial took that has just failed. Unlike an open stream, a dial keeps the process alive. */
  heldProcessMs = 0;

  constructor(
    readonly ledger: Ledger,
    readonly settings: Settings,
  ) {
    this.send();
  }

  /** An event that can decide a verdict goes when the running code yields, but only once in a linger. */
  sendSoon(type: string): void {
    if (this.#link?.decides(type) && performance.now() >= this.#nextRush) {
      this.#nextRush = performance.now() + this.settings.lingerMs;
      queueMicrotask(() => this.send());
    } else {
      this.#linger ??= setTimeout(() => this.send(), this.settings.lingerMs).unref();
    }
  }

  send(): void {
    clearTimeout(this.#linger);
    this.#linger = undefined;
    if (this.#relief) this.#relief.send();
    else if (!this.#running && !this.#stopped) void this.#run();
  }

  stop(): void {
    this.#stopped = true;
    this.#link?.end("the client is closed");
    this.#first?.socket.destroy();
    this.abortDials();
  }

  abortDials(): void {
    this.#dials.abort();
    this.#dials = new AbortController();
  }

  /** Goes from node to node, until a link ends with nothing left to send. */
  async #run(): Promise<void> {
    const { nodes } = this.settings;
    let [index, failures] = [0, 0];
    this.#running = true;
    do {
      const { cause, acknowledged } = await this.#visit(index);
      if (this.#stopped) break;
      if (acknowledged) [failures, this.#timeoutMs] = [0, MIN_TIMEOUT_MS];
      if (this.#first) {
        index = 0;
        continue;
      }
      this.settings.onError(new RoveError("connection", `node ${nodes[index]!.host}: ${cause.message}`));
      index = (index + 1) % nodes.length;
      if (++failures % nodes.length === 0) await this.#rest(failures / nodes.length);
    } while (!this.#stopped && (this.#first || this.ledger.busy || this.#lacksSecret));
    this.#running = false;
  }

  /** Such a client dials even with nothing to send, since it can't read sealed tokens. */
  get #lacksSecret(): boolean {
    return this.settings.token !== "" && !this.settings.sealer.hasClusterSecret;
  }

  async #visit(index: number): Promise<{ cause: Error; acknowledged: boolean }> {
    const connection = this.#first ?? (await this.#dial(index, this.#timeoutMs));
    this.#first = undefined;
    if (connection instanceof Error) return { cause: connection, acknowledged: false };
    if (this.#stopped) connection.socket.destroy();
    const opened = performance.now();
    let triedAt = opened;
    const link = new Link(connection, this, this.#timeoutMs, () => {
      if (index === 0 || performance.now() - triedAt < this.#returnMs) return;
      triedAt = performance.now();
      void this.#tryFirst(link);
    });
    const relief = new Relief(link, index, this.settings, (second) => new Link(second, this, MIN_TIMEOUT_MS));
    [this.#link, this.#relief] = [link, relief];
    link.activate();
    link.send();
    const cause = await link.ended;
    this.#link = this.#relief = undefined;
    relief.close();
    link.putBack();
    if (index === 0 && performance.now() - opened > MAX_RETURN_MS) this.#returnMs = MIN_RETURN_MS;
    return { cause, acknowledged: link.acknowledged };
  }

  async #dial(index: number, timeoutMs: number): Promise<Connection | Error> {
    const [{ signal }, began] = [this.#dials, performance.now()];
    try {
      return await Connection.open(this.settings.nodes[index]!, this.settings, timeoutMs, signal);
    } catch (error) {
      const tookMs = performance.now() - began;
      if (signal.aborted || tookMs > MIN_PAUSE_MS) {
        // A process that has nothing else to do notices that here.
        this.heldProcessMs = tookMs;
        await sleep(MIN_PAUSE_MS, undefined, { ref: false });
        this.heldProcessMs = 0;
      }
      return error as Error;
    }
  }

  /** Ends the link if the first node takes streams again. */
  async #tryFirst(link: Link): Promise<void> {
    const connection = await this.#dial(0, MIN_TIMEOUT_MS);
    if (connection instanceof Error) return;
    if (this.#link !== link || this.#stopped) {
      connection.socket.destroy();
      return;
    }
    this.#first = connection;
    this.#returnMs = Math.min(2 * this.#returnMs, MAX_RETURN_MS);
    link.end("the first node is back");
  }

  async #rest(rounds: number): Promise<void> {
    this.#timeoutMs = Math.min(2 * this.#timeoutMs, ANSWER_LIMIT_MS);
    const pause = Math.min(MIN_PAUSE_MS * 2 ** (rounds - 1), MAX_PAUSE_MS);
    await sleep((pause * (1 + Math.random())) / 2, undefined, { ref: false });
    if (this.#stopped) return;
    const [{ queue }, now] = [this.ledger, performance.now()];
    queue.prepend(queue.takeAll().filter((item) => !this.ledger.expire(item, now)));
  }
}
