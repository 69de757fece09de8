import { WriteStream } from "node:fs";
import { Interface } from "node:readline";
import { Duplex, type Readable, Transform, Writable } from "node:stream";
import { StringDecoder } from "node:string_decoder";
import { intercept } from "./intercept.js";

/** Something of Node's that reads a body ahead of the program. */
interface Outlet {
  /** The program has taken all that has come in. */
  readonly empty: boolean;
}

/** A `Readable` that a body flows into, with those behind it. */
export class Pipe implements Outlet {
  static readonly #of = new WeakMap<object, Pipe>();
  static #watchingLines = false;

  readonly #outlets: Outlet[] = [];

  static of(readable: Readable): Pipe {
    return Pipe.#of.get(readable) ?? new Pipe(readable);
  }

  private constructor(private readonly readable: Readable) {
    Pipe.#of.set(readable, this);
    Pipe.#watchLines();
    intercept(readable, "pipe", (pipe, [next]) => {
      this.#outlets.push(next instanceof Transform ? Pipe.of(next) : sink(next));
      return pipe();
    });
  }

  /** A new interface shows itself only by setting its prompt, just before it listens to its input. */
  static #watchLines(): void {
    if (Pipe.#watchingLines) return;
    Pipe.#watchingLines = true;
    const shared = Object.getPrototypeOf(Interface.prototype) as Interface;
    const { setPrompt } = shared;
    const seen = new WeakSet<Interface>();
    shared.setPrompt = function (this: Interface & { input: Readable }, prompt) {
      const pipe = Pipe.#of.get(this.input);
      if (pipe && !seen.has(this)) pipe.#outlets.push(new Lines(this, this.input));
      seen.add(this);
      return setPrompt.call(this, prompt);
    };
  }

  /** It was given up before its end. */
  get destroyed(): boolean {
    return this.readable.destroyed && !this.readable.readableEnded;
  }

  get empty(): boolean {
    const { readable } = this;
    if (readable instanceof Transform) {
      if (!readable.readableDidRead) return true; // it is the end of the way, as a hash is
      if (readable.writableLength > 0) return false;
    }
    return readable.readableLength === 0 && (this.#outlets.length === 0 || this.#outlets.some(({ empty }) => empty));
  }
}

/** A `Writable` of the program's own takes one chunk at a time. A file, a socket or a response is the end of the way. */
function sink(target: unknown): Outlet {
  if (!(target instanceof Writable) || target instanceof Duplex || target instanceof WriteStream)
    return { empty: true };
  return {
    get empty() {
      const { writableBuffer, destroyed, writableFinished } = target as Writable & { writableBuffer?: unknown[] };
      return !writableBuffer?.length && (!destroyed || writableFinished);
    },
  };
}

/** What `readline` has read, but has yet to give to a listener or, once there is a loop, to that. */
class Lines implements Outlet {
  /** Counts characters other than white space, so that it need not know how lines end. */
  #held = 0;

  constructor(lines: Interface, input: Readable) {
    const decoder = new StringDecoder();
    const add = (chunk: Buffer | string): void => void (this.#held += weight(decoder.write(chunk)));
    const take = (line: string): void => void (this.#held -= weight(line));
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

  get empty(): boolean {
    return this.#held <= 0;
  }
}

function weight(text: string): number {
  return text.replace(/\s+/g, "").length;
}
