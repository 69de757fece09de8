// A pool's worker thread blocks while it is idle, and is not told when its process ends. So another sends its events.
import { performance } from "node:perf_hooks";
import { MessageChannel, type MessagePort, receiveMessageOnPort, Worker } from "node:worker_threads";
import { pause, UNSENT_BY_THREADS } from "./exit.js";
import { type Hello, Kind } from "./frames.js";
import type { Item, Ledger } from "./ledger.js";
import { type Options, RoveError, type Settings } from "./options.js";

export interface EscortData {
  readonly port: MessagePort;
  readonly options: Options;
}

/** An item and its number, or else whether the thread should say farewell as it stops. */
export type ToEscort = [number, Item] | boolean;

export type FromEscort =
  | { settled: number; result: number; cause: string }
  | { givenUp: number; cause: string }
  | { code: RoveError["code"]; message: string }
  | { hello: Hello; secret: string }
  | "stopped";

const FAREWELL_MS = 1000;

/** Hands a ledger's items to a thread with a sender of its own, and books what becomes of them. */
export class Escort {
  #port: MessagePort | undefined;
  readonly #away = new Map<number, Item>();
  #next = 0;

  constructor(
    private readonly ledger: Ledger,
    private readonly settings: Settings,
    onNews: () => void,
  ) {
    const { nodes, token, tls, window, bufferBytes } = settings;
    const { port1, port2 } = new MessageChannel();
    const fail = (error: unknown): void => {
      this.#read();
      this.#takeBack();
      settings.onError(new RoveError("connection", `this thread sends only while its event loop runs: ${error}`));
    };
    this.#port = port1.on("message", (news: FromEscort) => [this.#book(news), onNews()]);
    port1.unref();
    try {
      const options = { nodes: nodes.map(String), token, tls, window, bufferBytes };
      const workerData: EscortData = { port: port2, options };
      const env = { ...process.env, NODE_OPTIONS: "" }; // which may preload the program's own modules
      new Worker(new URL("./escort-thread.js", import.meta.url), {
        workerData,
        transferList: [port2],
        execArgv: [],
        env,
      })
        .on("error", (error) => [fail(error), onNews()])
        .unref();
    } catch (error) {
      fail(error);
    }
  }

  /** Empties the ledger's queue, but for the probes of this thread's own stream, on which it answers questions. */
  send(): void {
    const { ledger } = this;
    this.#read();
    if (!this.#port || ledger.closed) return;
    const count = !ledger.counting && ledger.takeCount();
    ledger.counting ||= !!count;
    for (const item of [...ledger.takeFilters(), ...ledger.queue.takeAll(), ...(count ? [count] : [])]) {
      if (item.data === ledger.notes.probe) ledger.queue.push(item);
      else this.#post(this.#port, item);
    }
    ledger.endFlushes();
  }

  #post(port: MessagePort, item: Item): void {
    const copy = { ...item, data: new Uint8Array(item.data) as Buffer };
    if (copy.kind === Kind.events) copy.expiry -= performance.now();
    this.#away.set(this.#next, item);
    Atomics.add(UNSENT_BY_THREADS, 0, 1);
    port.postMessage([this.#next++, { ...copy, state: undefined }], []);
  }

  #read(): void {
    for (let news; this.#port && (news = receiveMessageOnPort(this.#port));) this.#book(news.message as FromEscort);
  }

  #book(news: FromEscort): void {
    if (news === "stopped") return this.#takeBack();
    if ("hello" in news) {
      if (news.secret) this.settings.sealer.takeClusterSecret(news.secret);
      this.ledger.counts.connects++;
      return this.ledger.greet(news.hello);
    }
    if ("code" in news) return this.settings.onError(Object.assign(new RoveError(news.code, ""), news));
    const number = "settled" in news ? news.settled : news.givenUp;
    const item = this.#away.get(number);
    this.#away.delete(number);
    if (!item || this.ledger.closed) return;
    if (item.kind === Kind.drops) this.ledger.counting = false;
    if ("settled" in news) this.ledger.settle(item, news.result, news.cause);
    else if (item.kind === Kind.events) this.ledger.giveUp(item, news.cause);
  }

  #takeBack(): void {
    this.#port?.close();
    this.#port = undefined;
    Atomics.sub(UNSENT_BY_THREADS, 0, this.#away.size);
    if (!this.ledger.closed) this.ledger.queue.prepend([...this.#away.values()]);
    this.#away.clear();
  }

  stop(farewell: boolean): void {
    this.#port?.postMessage(farewell, []);
  }

  /** Stops the thread, and returns what it still had to the ledger. It blocks. */
  recall(): void {
    this.stop(true);
    for (const deadline = performance.now() + FAREWELL_MS; this.#port && performance.now() < deadline; pause(1))
      this.#read();
    this.#takeBack();
  }
}
