import { WriteStream } from "node:fs";
import { Interface } from "node:readline";
import { Duplex, Readable, Transform, Writable } from "node:stream";
import { closesQueue, EventQueue, isQueue } from "./eventqueue.js";
import { flushing } from "./flush.js";
import { type Method, traceData } from "./handover.js";
import { intercept } from "./intercept.js";
import { Lines } from "./lines.js";
import { watchTransforms, webSink } from "./transforms.js";
import { WebPipe } from "./webpipe.js";
import { streamOf } from "./webstate.js";

/** The methods of a `Readable` that return another, behind a queue that nobody is shown. */
const OPERATORS = ["map", "filter", "flatMap", "drop", "take"];

/** The events that tell a listener that all of a stream has come. */
const ENDINGS = ["end", "close", "finish"];

/** The web writable that `fromWeb` was given. */
const webBehind = new WeakMap<object, WritableStream>();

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
  /** How many chunks it has given out. */
  #given = 0;
  /** Who got its latest chunk. It is `nobody` only if somebody got an earlier one. */
  #taker: "reader" | "readline" | "nobody" | EventQueue | undefined;
  /** It has let go of a chunk that the program never heard of. */
  #spilled = false;
  /** It gave its last chunks to nobody, and nobody listened for its end. */
  #unheard = false;
  /** The program has been told that all its input has come. */
  #finishHeard = false;
  /** Node's own listeners for its end, as of its first chunk. Later ones are those of a program that awaits the rest. */
  #plumbing: unknown[] | undefined;
  /** Its latest chunk went to a reader that is neither a pipe nor `readline`. */
  #readBesidePipes = false;
  #flushed = false;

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
    if (readable instanceof Transform && typeof readable["_flush"] === "function") {
      intercept(readable, "_flush", (flush) => ((this.#flushed = true), flushing.run(this, flush)));
    }
    if (readable instanceof Transform) {
      intercept(readable, "destroy", (destroy) => ((this.#spilled ||= this.#losesWrites(readable)), destroy()));
    }
    intercept(readable, "emit", (emit, [name, chunk]) => {
      if (name === "data" && this.#given++ === 0) traceData(chunk, (next, by) => this.#lead(chunk, next, by));
      if (name === "data") this.#noteTaker();
      if ((name === "data" || name === "finish") && readable instanceof Duplex) this.#plumbing ??= plumbingOf(readable);
      if (name === "finish") this.#finishHeard = this.#isAwaited(["finish"]);
      if (name === "end" && this.#taker === "nobody") this.#unheard = !this.#finishHeard && !this.#isAwaited(ENDINGS);
      if (!(this.#taker instanceof EventQueue)) return emit();
      if (name === "data") return this.#taker.give(chunk, emit);
      return readable.listeners(name as string).some(closesQueue) ? this.#taker.offer(emit) : emit();
    });
  }

  #noteTaker(): void {
    const { readable } = this;
    const listeners = countListeners(readable, "data", "readable");
    const ofLines = this.#outlets.reduce((sum, outlet) => sum + (outlet instanceof Lines ? outlet.listeners : 0), 0);
    if (listeners > 0 && readable.listeners("data").filter(isQueue).length === listeners) {
      if (!(this.#taker instanceof EventQueue)) this.#taker = new EventQueue();
    } else if (listeners > ofLines || (!readable.readableFlowing && listeners === 0)) this.#taker = "reader";
    else if (listeners > 0) this.#taker = "readline";
    else if (this.#taker) this.#taker = "nobody";
    this.#readBesidePipes = listeners > ofLines + pipesOf(readable).length;
  }

  #isAwaited(events: string[]): boolean {
    return events.some((event) => this.readable.listeners(event).some((one) => !this.#plumbing?.includes(one)));
  }

  /** A write that fails has emptied the queue by the time that it destroys its stream. */
  #losesWrites(transform: Transform): boolean {
    return !transform.destroyed && (hasQueue(transform) || (!!transform.errored && !this.#flushed));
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

  static #mayCarry(source: object): boolean {
    return Pipe.#of.has(source) || Pipe.#waiting.has(source) || passesOn(source);
  }

  /** Notes that a body may come to flow into a stream, and gives the outlets that wait for that. */
  static #expect(stream: object): Set<() => Outlet> {
    const outlets = Pipe.#waiting.get(stream) ?? new Set();
    Pipe.#waiting.set(stream, outlets);
    return outlets;
  }

  static #attach(source: object, make: () => Outlet): void {
    const pipe = Pipe.#of.get(source);
    if (pipe) pipe.#outlets.push(make());
    else Pipe.#expect(source).add(make);
  }

  /** Notes a `Readable` that is filled from a stream of either kind. */
  static #follow(source: object, next: Readable, make: () => Outlet = () => Pipe.of(next)): void {
    const web = WebPipe.at(source);
    if (!web && !Pipe.#mayCarry(source)) return;
    Pipe.#expect(next);
    if (web) web.leadTo(make);
    else Pipe.#attach(source, make);
  }

  /** Wraps, for the whole process, what puts a buffer behind a stream and does not show it to that stream. */
  static watch(): void {
    if (Pipe.#watching) return;
    Pipe.#watching = true;
    watchTransforms();
    for (const name of ["from", "fromWeb"]) {
      intercept(Readable, name, (adapt, [source]) => {
        const outlet = adapt() as Readable;
        Pipe.#follow(source as object, outlet);
        return outlet;
      });
    }
    for (const kind of [Writable, Duplex]) {
      intercept(kind, "fromWeb", (adapt, [web]) => {
        const stream = adapt();
        const { readable, writable } = (kind === Duplex ? web : { writable: web }) as TransformStream;
        webBehind.set(stream, writable);
        if (kind === Duplex) Pipe.#follow(readable, stream as Duplex);
        return stream;
      });
    }
    for (const kind of [Readable, Duplex]) {
      intercept(kind, "toWeb", (adapt, [source]) => {
        const web = adapt();
        if (!Pipe.#mayCarry(source as object)) return web;
        const next = WebPipe.expecting(kind === Duplex ? (web as TransformStream).readable : (web as ReadableStream));
        Pipe.#attach(source as object, () => next.asOutlet(true));
        return web;
      });
    }
    for (const name of OPERATORS) {
      const operate = Reflect.get(Readable.prototype, name) as (...args: unknown[]) => Readable;
      Reflect.set(Readable.prototype, name, function (this: Readable, ...args: unknown[]) {
        const outlet = operate.apply(this, args);
        Pipe.#follow(this, outlet, () => (name === "map" ? Pipe.of(this).#mappedTo(outlet) : behindQueue(outlet)));
        return outlet;
      });
    }
    Pipe.#watchLines();
  }

  /** `map` gives one item for each, so counting shows whether its hidden queue is empty. */
  #mappedTo(mapped: Readable): Outlet {
    const [next, atEnd] = [Pipe.of(mapped), behindQueue(mapped)];
    if (this.readable.readableDidRead) return atEnd;
    const isEmpty = (): boolean => (next.#given === this.#given ? next.empty : atEnd.empty);
    return {
      get empty() {
        return isEmpty();
      },
    };
  }

  /** A new interface shows itself only by setting its prompt, just before it listens to its input. */
  static #watchLines(): void {
    const shared = Object.getPrototypeOf(Interface.prototype) as Interface;
    const { setPrompt } = shared;
    const seen = new WeakSet<Interface>();
    shared.setPrompt = function (this: Interface & { input: Readable }, prompt) {
      if (!seen.has(this) && Pipe.#mayCarry(this.input)) {
        const { input } = this;
        const start = (): Outlet => lines.start();
        this.once("close", () => Pipe.#waiting.get(input)?.delete(start));
        const lines = new Lines(this, input);
        Pipe.#attach(input, start);
      }
      seen.add(this);
      return setPrompt.call(this, prompt);
    };
  }

  #isUnheardPipe(outlet: Outlet): boolean {
    return outlet instanceof Pipe && outlet.#unheard && this.#piped.has(outlet.readable);
  }

  get left(): boolean {
    return this.readable.destroyed && !this.readable.readableEnded;
  }

  get empty(): boolean {
    const { readable } = this;
    if (flushing.getStore() === this) return true;
    if (this.#spilled || (this.#taker instanceof EventQueue && !this.#taker.empty)) return false;
    if (this.#unheard) return false;
    if (readable instanceof Transform) {
      if (!readable.readableDidRead) return !hasQueue(readable); // it is the end of the way, as a hash is
      if (readable.writableLength > 0) return false;
    }
    if (readable.readableLength > 0) return false;
    const outlets = [...this.#outlets, ...this.#piped.values()].filter((outlet) => !!outlet);
    if (outlets.length === 0 || this.#asked) return true;
    if (this.#taker === "reader" && outlets.every((outlet) => outlet instanceof Lines && outlet.unheard)) return true;
    if (this.#readBesidePipes && outlets.every((outlet) => this.#isUnheardPipe(outlet))) return true;
    this.#asked = true;
    const empty = outlets.some((outlet) => outlet.empty);
    this.#asked = false;
    return empty;
  }
}

function countListeners(readable: Readable, ...names: string[]): number {
  return names.reduce((sum, name) => sum + readable.listenerCount(name), 0);
}

/** The listeners by which `pipe` and `pipeline` watch their target. `finished` adds the same. */
function plumbingOf(target: Duplex): unknown[] {
  const inPipeline = target.listeners("end").some(({ name }) => name === "onend"); // some of its listeners have no name
  return ENDINGS.flatMap((event) =>
    target.listeners(event).filter((one) => one.name === `on${event}` || (inPipeline && event === "close")),
  );
}

/** Whether chunks wait behind the one that is being written, whose place in the buffer is null meanwhile. */
function hasQueue(target: Writable & { writableBuffer?: unknown[] }): boolean {
  return !!target.writableBuffer?.some(Boolean);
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

/** Whether the chunks that a stream is given may yet go on to another, as those of a composed one do. */
export function mayGoOn(target: object, by: Method): boolean {
  return by === "write" && target.constructor === Duplex && !webBehind.has(target);
}

/** The outlet that a stream is for the chunks that it is given, unless they may go on. */
export function outletAt(target: object, by: Method): Outlet | undefined {
  if (mayGoOn(target, by)) return undefined;
  if (by === "push" || target instanceof Transform) return Pipe.of(target as Readable);
  if (target instanceof WritableStreamDefaultWriter) {
    const writable = streamOf(target);
    return writable ? webSink(writable, false) : { empty: false };
  }
  const web = webBehind.get(target);
  if (web) return writer(target as Writable, webSink(web, false));
  if (isDuplexify(target)) return target.readable ? behindQueue(target) : writer(target);
  // A file, a socket or a response is the end of the way.
  const own = target instanceof Writable && !(target instanceof Duplex || target instanceof WriteStream);
  return own ? writer(target) : { empty: true };
}

/** The outlet that a stream is for chunks that can't be traced. */
export function outletBehind(target: Writable): Outlet {
  return outletAt(target, "write") ?? behindQueue(target as Duplex);
}

/** Whether each writer has let go of a chunk that it never wrote. */
const spills = new WeakMap<Writable, { any: boolean }>();

/** A `Writable` of the program's own takes one chunk at a time. So does one that writes to `next`. */
function writer(target: Writable & { writableBuffer?: unknown[] }, next?: Outlet): Outlet {
  const spilled = spills.get(target) ?? { any: target.destroyed };
  if (!spills.has(target)) {
    spills.set(target, spilled);
    intercept(target, "destroy", (destroy) => ((spilled.any ||= !!target.writableBuffer?.length), destroy()));
    intercept(target, "write", (write) => ((spilled.any ||= target.destroyed), write()));
  }
  return {
    get empty() {
      const whole = target.writableFinished || !(spilled.any || target.errored || target.writableBuffer?.length);
      return whole && (next?.empty ?? true);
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
