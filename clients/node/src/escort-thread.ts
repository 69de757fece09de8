// The program of an escort's thread.
import { workerData } from "node:worker_threads";
import type { EscortData, FromEscort, ToEscort } from "./escort.js";
import { UNSENT_BY_THREADS } from "./exit.js";
import { type Hello, Kind } from "./frames.js";
import { cost, type EventItem, type Item, Ledger } from "./ledger.js";
import { Notes } from "./notes.js";
import { complete } from "./options.js";
import { Sender } from "./sender.js";

const { port, options } = workerData as EscortData;
const tell = (news: FromEscort): void => port.postMessage(news, []);
const buffered = (item: Item): number => (item.kind === Kind.events && !item.event.dropped ? cost(item) : 0);

/** Holds another ledger's items, and leaves it to that one to account for them. */
class Consignment extends Ledger {
  readonly #numbers = new Map<Item, number>();
  /** A link sends a count of drops only when it sees fit. */
  #count: Item | undefined;

  take(number: number, copy: Item): void {
    const item = { ...copy, data: Buffer.from(copy.data.buffer) };
    if (item.kind === Kind.events) item.expiry += performance.now();
    this.#numbers.set(item, number);
    this.counts.bufferedBytes += buffered(item);
    if (item.kind === Kind.drops) this.#count = item;
    else this.queue.push(item);
  }

  #release(item: Item, news: (number: number) => FromEscort): void {
    Atomics.sub(UNSENT_BY_THREADS, 0, 1); // first, since the news may end the worker, and this thread with it
    tell(news(this.#numbers.get(item)!));
    this.#numbers.delete(item);
    this.counts.bufferedBytes -= buffered(item);
    if (item === this.#count) this.#count = undefined;
  }

  override settle(item: Item, result: number, cause: string): void {
    this.counts.acked++;
    this.#release(item, (settled) => ({ settled, result, cause }));
  }

  override giveUp(item: EventItem, cause: string): void {
    this.#release(item, (givenUp) => ({ givenUp, cause }));
  }

  override greet(hello: Hello): void {
    super.greet(hello);
    tell({ hello, secret: settings.sealer.clusterSecret });
  }

  override takeCount(): Item | undefined {
    return this.#count;
  }

  override get busy(): boolean {
    return this.unsent > 0 || !!this.#count;
  }

  /** The process may be waiting to end. */
  override get urgent(): boolean {
    return true;
  }
}

const settings = complete({ ...options, onError: ({ code, message }) => tell({ code, message }) });
const ledger = new Consignment(settings, new Notes(settings.process, () => {}));
const sender = new Sender(ledger, settings, false);
let sending: NodeJS.Immediate | undefined;

port.on("message", (message: ToEscort) => {
  if (typeof message === "boolean") {
    sender.stop(message);
    return tell("stopped");
  }
  ledger.take(...message);
  sending ??= setImmediate(() => {
    sending = undefined;
    sender.send();
  });
});
