import type { Interface } from "node:readline";
import type { Readable } from "node:stream";
import { StringDecoder } from "node:string_decoder";
import type { Outlet } from "./buffers.js";
import { intercept } from "./intercept.js";

/** What `readline` has read, but has yet to give to a listener or, once there is a loop, to that. */
export class Lines implements Outlet {
  /** Counts characters other than white space, so that it need not know how lines end. */
  #held = 0;
  #counting = false;

  constructor(lines: Interface, input: Readable) {
    const decoder = new StringDecoder();
    const add = (chunk: Buffer | string): void => {
      if (this.#counting) this.#held += weight(decoder.write(chunk));
    };
    const take = (line: string): void => {
      if (this.#counting) this.#held -= weight(line);
    };
    input.on("data", add);
    lines.on("line", take).once("close", () => input.off("data", add));
    let loop: object | undefined;
    intercept(lines, Symbol.asyncIterator, (iterate) => {
      lines.off("line", take);
      return (loop ??= intercept(iterate(), "next", async (next) => {
        const result = (await next()) as IteratorResult<string>;
        if (!result.done) take(result.value);
        return result;
      }));
    });
  }

  /** Begins to count, once a body is known to flow into the input. */
  start(): this {
    this.#counting = true;
    return this;
  }

  get empty(): boolean {
    return this.#held <= 0;
  }
}

function weight(text: string): number {
  return text.replace(/\s+/g, "").length;
}
