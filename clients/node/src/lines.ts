import type { Interface } from "node:readline";
import type { Readable } from "node:stream";
import { StringDecoder } from "node:string_decoder";
import type { Outlet } from "./buffers.js";
import { closesQueue, isQueue, offer } from "./eventqueue.js";
import { intercept } from "./intercept.js";

/** What `readline` has read, but has yet to give to a listener or, once there is a loop, to that. */
export class Lines implements Outlet {
  /** Counts characters other than white space, so that it need not know how lines end. */
  #held = 0;
  #counting = false;
  /** What became of the latest line. `events.on` has a queue that does not show when it is read. */
  #latest: "heard" | "queued" | "dropped" = "heard";
  #open = true;
  #loop: object | undefined;
  /** The listeners for `close` that are Node's own or this library's. */
  readonly #internal: Set<unknown>;

  constructor(
    private readonly lines: Interface,
    private readonly input: Readable,
  ) {
    const decoder = new StringDecoder();
    const add = (chunk: Buffer | string): void => {
      if (this.#counting) this.#held += weight(decoder.write(chunk));
    };
    input.on("data", add);
    lines.once("close", () => {
      this.#open = false;
      input.off("data", add);
    });
    this.#internal = new Set(lines.listeners("close"));
    intercept(lines, "emit", (emit, [name, line]) => {
      if (!this.#counting || this.#loop) return emit();
      if (name === "line" && typeof line === "string") return this.#give(line, emit);
      return name === "close" ? this.#close(emit) : emit();
    });
    intercept(lines, Symbol.asyncIterator, (iterate) => {
      return (this.#loop ??= intercept(iterate(), "next", async (next) => {
        const result = (await next()) as IteratorResult<string>;
        if (!result.done && this.#counting) this.#held -= weight(result.value);
        if (!result.done) this.#latest = "heard";
        return result;
      }));
    });
  }

  #give<T>(line: string, emit: () => T): T {
    const size = weight(line);
    this.#held -= size;
    const listeners = this.lines.listeners("line");
    if (!listeners.every(isQueue)) this.#latest = "heard";
    else if (size > 0) this.#latest = listeners.length > 0 ? "queued" : "dropped";
    return listeners.length > 0 && this.#latest === "queued" && this.#held <= 0 ? this.#offer(emit) : emit();
  }

  /** The input's end says as much as its last line. */
  #close<T>(emit: () => T): T {
    if (this.#latest === "heard" || !this.input.readableEnded) return emit();
    const listeners = this.lines.listeners("close").filter((one) => !this.#internal.has(one) && !isNodes(one));
    const queues = listeners.filter(closesQueue).length;
    if (this.#latest === "queued") return queues > 0 && queues === listeners.length ? this.#offer(emit) : emit();
    if (listeners.length > 0) this.#latest = "heard";
    return emit();
  }

  #offer<T>(emit: () => T): T {
    return offer(emit, () => (this.#latest = "heard"));
  }

  /** Begins to count, once a body is known to flow into the input. */
  start(): this {
    this.#counting = true;
    return this;
  }

  /** How many of the input's listeners for `data` are the interface's and this one's. */
  get listeners(): number {
    return this.#open ? 2 : 0;
  }

  /** Its latest line went to nobody. */
  get unheard(): boolean {
    return this.#latest === "dropped" && !this.#loop;
  }

  get empty(): boolean {
    return this.#held <= 0 && this.#latest === "heard";
  }
}

/** Whether a listener for `close` is one that an interface adds to itself. */
function isNodes({ name }: { name: string }): boolean {
  return name.startsWith("onSelfClose") || name === "[Symbol.dispose]" || name === "[nodejs.dispose]";
}

function weight(text: string): number {
  return text.replace(/\s+/g, "").length;
}
