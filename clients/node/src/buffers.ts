import { WriteStream } from "node:fs";
import { Interface } from "node:readline";
import { Duplex, Readable, Transform, Writable } from "node:stream";
import { type Method, traceData } from "./handover.js";
import { intercept } from "./intercept.js";
import { Lines } from "./lines.js";
import { WebPipe } from "./webpipe.js";

/** The methods of a `Readable` that return another, behind a queue that nobody is shown. */
const OPERATORS = ["map", "filter", "flatMap", "drop", "take"];

/** Something of Node's that reads a body ahead of the program. */
export interface Outlet {
  /** The program has taken all that has come in. */
  readonly empty: boolean;
  /** It was given up before its end. */
  readonly left?: boolean;
}

/** A `Readable` that a body flows into, with those behind it. */
export class Pipe implements Outlet {
  static readonly #of = new WeakMap<object, Pipe>();
  /** The outlets of the streams that no body is known to flow into yet. */
  static readonly #waiting = new WeakMap<object, Set<() => Outlet>>();
  static #watching = false;

  readonly #outlets: Outlet[];
  /** The outlets of the streams that `pipe` was given. */
  readonly #piped = new Map<object, Outlet | undefined>();
  /** `empty` is being worked out, which pipes that form a ring ask for again. */
  #asked = false;

  static of(readable: Readable): Pipe {
    return Pipe.#of.get(readable) ?? new Pipe(readable);
  }

  private constructor(private readonly readable: Readable) {
    Pipe.#of.set(readable, this);
    this.#outlets = Array.from(Pipe.#waiting.get(readable) ?? [], (make) => make());
    for (const next of pipesOf(readable)) this.#notePipe(next);
    intercept(readable, "pipe", (pipe, [next]) => {
      this.#notePipe(next as object);
      return pipe();
    });
    let begun = false;
    intercept(readable, "emit", (emit, [name, chunk]) => {
      if (name === "data" && !begun) traceData(chunk, (next, by) => this.#lead(chunk, next, by));
      begun ||= name === "data";
      return emit();
    });
  }

  /** Also lets go of the streams that have been unpiped, as a feed's subscribers are. */
  #notePipe(next: object): void {
    if (this.#piped.size > pipesOf(this.readable).length) {
      const live = new Set(pipesOf(this.readable));
      for (const old of this.#piped.keys()) if (!live.has(old)) this.#piped.delete(old);
    }
    this.#piped.set(next, outletAt(next, "write"));
  }

  #lead(chunk: unknown, next: object, by: Method): boolean {
    // A stream that has its source already was given an equal text by that one.
    if (typeof chunk !== "object" && Pipe.#of.has(next)) return false;
    const outlet = outletAt(next, by);
    if (outlet) this.#outlets.push(outlet);
    return !!outlet;
  }

  static #attach(source: object, make: () => Outlet): void {
    const pipe = Pipe.#of.get(source);
    if (pipe) pipe.#outlets.push(make());
    else if (source instanceof Duplex) Pipe.#waiting.set(source, (Pipe.#waiting.get(source) ?? new Set()).add(make));
  }

  /** Wraps, for the whole process, what puts a buffer behind a stream and does not show it to that stream. */
  static watch(): void {
    if (Pipe.#watching) return;
    Pipe.#watching = true;
    for (const name of ["from", "fromWeb"]) {
      intercept(Readable, name, (adapt, [source]) => {
        const outlet = adapt() as Readable;
        WebPipe.at(source)?.leadTo(Pipe.of(outlet));
        Pipe.#attach(source as object, () => Pipe.of(outlet));
        return outlet;
      });
    }
    intercept(Readable, "toWeb", (adapt, [source]) => {
      const outlet = adapt() as ReadableStream;
      Pipe.#attach(source as object, () => WebPipe.of(outlet));
      return outlet;
    });
    for (const name of OPERATORS) {
      const operate = Reflect.get(Readable.prototype, name) as (...args: unknown[]) => Readable;
      Reflect.set(Readable.prototype, name, function (this: Readable, ...args: unknown[]) {
        const outlet = operate.apply(this, args);
        Pipe.#attach(this, () => behindQueue(outlet));
        return outlet;
      });
    }
    Pipe.#watchLines();
  }

  /** A new interface shows itself only by setting its prompt, just before it listens to its input. */
  static #watchLines(): void {
    const shared = Object.getPrototypeOf(Interface.prototype) as Interface;
    const { setPrompt } = shared;
    const seen = new WeakSet<Interface>();
    shared.setPrompt = function (this: Interface & { input: Readable }, prompt) {
      if (!seen.has(this) && (Pipe.#of.has(this.input) || passesOn(this.input))) {
        const { input } = this;
        const lines = new Lines(this, input);
        const start = (): Outlet => lines.start();
        Pipe.#attach(input, start);
        this.once("close", () => Pipe.#waiting.get(input)?.delete(start));
      }
      seen.add(this);
      return setPrompt.call(this, prompt);
    };
  }

  get left(): boolean {
    return this.readable.destroyed && !this.readable.readableEnded;
  }

  get empty(): boolean {
    const { readable } = this;
    if (readable instanceof Transform) {
      if (!readable.readableDidRead) return true; // it is the end of the way, as a hash is
      if (readable.writableLength > 0) return false;
    }
    if (readable.readableLength > 0) return false;
    const outlets = [...this.#outlets, ...this.#piped.values()].filter((outlet) => !!outlet);
    if (outlets.length === 0 || this.#asked) return true;
    this.#asked = true;
    const empty = outlets.some((outlet) => outlet.empty);
    this.#asked = false;
    return empty;
  }
}

function pipesOf(readable: Readable): object[] {
  return (readable as { _readableState?: { pipes?: object[] } })["_readableState"]?.pipes ?? [];
}

/** Whether a stream may give out what it is given. `compose` returns a plain `Duplex`, and `Duplex.from` a `Duplexify`. */
function passesOn(stream: object | undefined): boolean {
  return stream instanceof Transform || stream?.constructor === Duplex || isDuplexify(stream);
}

function isDuplexify(stream: object | undefined): stream is Duplex {
  return stream instanceof Duplex && stream.constructor.name === "Duplexify";
}

/** The outlet that a stream is for the chunks that it is given. There is none if they may yet go on to another. */
export function outletAt(target: object, by: Method): Outlet | undefined {
  if (by === "push" || target instanceof Transform) return Pipe.of(target as Readable);
  if (target instanceof WritableStreamDefaultWriter) return webWriter(target);
  if (isDuplexify(target)) return target.readable ? behindQueue(target) : writer(target);
  if (target.constructor === Duplex) return undefined;
  // A file, a socket or a response is the end of the way.
  const own = target instanceof Writable && !(target instanceof Duplex || target instanceof WriteStream);
  return own ? writer(target) : { empty: true };
}

/** A `Writable` of the program's own takes one chunk at a time. */
function writer(target: Writable & { writableBuffer?: unknown[] }): Outlet {
  return {
    get empty() {
      return !target.writableBuffer?.length && (!target.destroyed || target.writableFinished);
    },
  };
}

/** A web transform ends a write only once its reader has asked for more. */
function webWriter(target: WritableStreamDefaultWriter): Outlet {
  let unfinished = 0;
  intercept(target, "write", (write) => {
    unfinished++;
    return (write() as Promise<void>).then(() => void unfinished--);
  });
  return {
    get empty() {
      return unfinished === 0;
    },
  };
}

/** Only a stream's end shows that a hidden queue before it is empty. One that nobody reads is the end of the way. */
function behindQueue(readable: Readable): Outlet {
  const pipe = Pipe.of(readable);
  return {
    get empty() {
      return readable.readableEnded ? pipe.empty : readable instanceof Duplex && !readable.readableDidRead;
    },
  };
}
