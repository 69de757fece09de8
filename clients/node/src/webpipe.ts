import { isErrored, isReadable, type Readable } from "node:stream";
import { WritableStream } from "node:stream/web";
import { mayGoOn, type Outlet, outletAt, Pipe } from "./buffers.js";
import { flushing } from "./flush.js";
import { type Found, traceResult } from "./handover.js";
import { intercept } from "./intercept.js";
import { webSink } from "./transforms.js";
import { beforeCancel, hasFailed, interceptClose, queued } from "./webstate.js";

interface PipeOptions {
  readonly preventClose?: boolean;
  readonly preventCancel?: boolean;
}

/**
 * A body, or a web stream that one may flow into, with those behind it. It looks drained once it is cancelled, or once
 * the pipes behind it have room for the rest, so both are watched.
 */
export class WebPipe implements Outlet {
  static readonly #of = new WeakMap<object, WebPipe>();

  /** The same stream, for the calls of Node's that also take a web stream. */
  readonly #state: Readable;
  /** The writable that `pipeThrough` was given with it, which need not be a transform's. */
  #entry: WritableStream | undefined;
  /** A body flows into it. Until then it only notes where it leads, in `#makeOutlet`. */
  #fed = false;
  #makeOutlet: (() => Outlet | undefined) | undefined;
  #outlet: Outlet | undefined;
  /** It ends when its source does, so a loop may look for the end. */
  #ends = false;
  /** It was cancelled after a part, or a loop has yet to finish it. */
  #cutShort = false;
  #cancelled = false;
  /** It was cancelled while it held something. */
  #dropped = false;
  /** Its outlet is a pipe that may let go of it, and counts only until somebody reads on. */
  #lent = false;
  /** The running code has just awaited its `pipeTo`, and so has heard its end. */
  #awaited = false;
  /** Its outlet is being asked, which pipes that form a ring would do again. */
  #asking = false;
  onCancel: (() => void) | undefined;

  static at(source: unknown): WebPipe | undefined {
    return WebPipe.#of.get(source as object);
  }

  /** Of a body, or of a stream that ends with one. */
  static of(body: ReadableStream): WebPipe {
    const pipe = WebPipe.expecting(body);
    pipe.#feed(true);
    return pipe;
  }

  /** Of a stream that a body may come to flow into. Its reader may come first. `input` is a `TransformStream`'s other end. */
  static expecting(stream: ReadableStream, input?: WritableStream): WebPipe {
    return WebPipe.at(stream) ?? new WebPipe(stream, input);
  }

  private constructor(
    private readonly body: ReadableStream,
    private readonly input: WritableStream | undefined,
  ) {
    WebPipe.#of.set(body, this);
    Pipe.watch();
    this.#state = body as unknown as Readable;
    const cuts = (end: () => object): object => {
      if (isReadable(this.#state) || this.#cutShort) this.#cut();
      return end();
    };
    intercept(body, "cancel", (cancel) => {
      if (body.locked) return cancel(); // it fails
      this.onCancel?.();
      return cuts(cancel);
    });
    intercept(body, "pipeThrough", (pipeThrough, [pair, options]) => {
      const next = WebPipe.expecting(pipeThrough() as ReadableStream);
      next.#entry = (pair as TransformStream).writable;
      this.leadTo(() => next.asOutlet(this.#closes(options)), (options as PipeOptions | undefined)?.preventCancel);
      return next.body;
    });
    intercept(body, "pipeTo", (pipeTo, [writable, options]) => {
      if (body.locked || !(writable instanceof WritableStream) || writable.locked) return pipeTo(); // it fails
      return this.#pipeTo(pipeTo as () => Promise<void>, writable, (options ?? {}) as PipeOptions);
    });
    intercept(body, "tee", (tee) => {
      const branches = tee() as ReadableStream[];
      const pipes = branches.map((branch) => WebPipe.expecting(branch));
      this.leadTo(() => anyOf(pipes.map((pipe) => pipe.asOutlet(true))));
      return branches;
    });
    intercept(body, "getReader", (getReader) => this.#traced(intercept(getReader(), "cancel", cuts), "read"));
    const iterate = (values: () => object, options: PipeOptions | undefined): object => {
      if (options?.preventCancel) return this.#traced(values(), "next");
      return this.#ends ? this.#readAhead() : this.#traced(intercept(values(), "return", cuts), "next");
    };
    for (const name of ["values", Symbol.asyncIterator]) {
      intercept(body, name, (values, [options]) => {
        const iterator = iterate(values, options as PipeOptions | undefined);
        WebPipe.#of.set(iterator, this); // `Readable.from` takes either
        return iterator;
      });
    }
  }

  #cut(): void {
    this.#cutShort = this.#cancelled = true;
    this.#dropped ||= this.#holds;
  }

  #pipeTo(pipeTo: () => Promise<void>, writable: WritableStream, options: PipeOptions): Promise<void> {
    const piped = pipeTo();
    if (!this.body.locked) return piped; // it has failed
    this.leadTo(() => webSink(writable, this.#closes(options)), options.preventCancel);
    if (!this.#fed) return piped;
    return new Promise((resolve, reject) => {
      const done = (): void => {
        queueMicrotask(() => (this.#awaited = true));
        resolve();
        queueMicrotask(() => (this.#awaited = false));
      };
      piped.then(done, (error: unknown) => {
        if (options.preventCancel) this.leadTo(() => ({ empty: false }), true);
        else this.#cutShort = this.#cancelled = this.#dropped = true;
        reject(error);
      });
    });
  }

  /** Finds where a pipeline takes the first result of a method. */
  #traced(reader: object, method: string): object {
    let begun = false;
    return intercept(reader, method, (read) => {
      const result = read() as Promise<IteratorResult<unknown>>;
      if (this.#lent) result.then(this.#readOn, () => {}); // the reader gets the error
      if (!begun) traceResult(Reflect.get(reader, method) as () => unknown, result, this.#found);
      begun = true;
      return result;
    });
  }

  readonly #readOn = (): void => {
    if (this.#lent) this.leadTo(() => undefined);
  };

  readonly #found: Found = (target, by) => {
    if (mayGoOn(target, by)) return false;
    this.leadTo(() => outletAt(target, by));
    return true;
  };

  leadTo(makeOutlet: () => Outlet | undefined, lent = false): void {
    this.#lent = lent;
    if (this.#fed) this.#outlet = makeOutlet();
    else this.#makeOutlet = makeOutlet;
  }

  /** Whether the end of a body closes the stream that this one is piped to. */
  #closes(options: unknown): boolean {
    return this.#ends && !(options as PipeOptions | undefined)?.preventClose;
  }

  #feed(ends: boolean): void {
    this.#ends ||= ends;
    if (this.#fed) return;
    this.#fed = true;
    this.#outlet = this.#makeOutlet?.();
    beforeCancel(this.body, () => this.#cut());
    if (this.input) interceptClose(this.input, (close) => flushing.run(this, close));
  }

  /** Its end is the surest sign that it is empty. If its source may leave it open, a transform's queues have to do. */
  asOutlet(closes: boolean): Outlet {
    this.#feed(closes || !this.input);
    if (this.#ends) return this;
    const isEmpty = (): boolean =>
      flushing.getStore() === this ||
      (this.#ends ? this.empty : !this.#holds && !this.#dropped && !this.#broken && this.#isEmptyBehind);
    return {
      get empty() {
        return isEmpty();
      },
    };
  }

  get #holds(): boolean {
    return !!this.input && queued(this.input) + queued(this.body) > 0;
  }

  /** It has failed, or its transformer has ended it early. A cancel fails its input too, but may have dropped nothing. */
  get #broken(): boolean {
    return isErrored(this.#state) || (!this.#cancelled && [this.input, this.#entry].some(hasFailed));
  }

  get left(): boolean {
    return this.#cancelled || this.#broken || (!this.#lent && !!this.#ask("left"));
  }

  get empty(): boolean {
    if (flushing.getStore() === this) return true;
    return !isReadable(this.#state) && !this.#broken && !this.#cutShort && this.#isEmptyBehind;
  }

  get #isEmptyBehind(): boolean {
    return this.#awaited || (this.#ask("empty") ?? true);
  }

  #ask(question: keyof Outlet): boolean | undefined {
    if (this.#asking) return undefined;
    this.#asking = true;
    const answer = this.#outlet?.[question];
    this.#asking = false;
    return answer;
  }

  /** Iterates a body one chunk ahead, since only a further read shows that a chunk was the last. */
  #readAhead(): AsyncIterableIterator<unknown> {
    const reader = this.body.getReader();
    let ahead: Promise<IteratorResult<unknown>> | undefined;
    let ended = false;
    const read = async (): Promise<IteratorResult<unknown>> => {
      const result = await reader.read();
      if (!result.done) return result;
      if (!ended) this.#cutShort = this.#cancelled;
      return { done: true, value: undefined };
    };
    const end = (): IteratorResult<unknown> => {
      ended = true;
      reader.releaseLock();
      return { done: true, value: undefined };
    };
    this.#cutShort = true;
    const next = async (): Promise<IteratorResult<unknown>> => {
      if (ended) return end();
      const due = ahead ?? read();
      if (!ahead) traceResult(next, due, this.#found);
      ahead = due.then(read);
      ahead.catch(() => {}); // the next call gives the error
      try {
        const result = await due;
        return result.done ? end() : result;
      } catch (error) {
        end();
        throw error;
      }
    };
    return {
      next,
      async return(reason) {
        if (ended) return end();
        ended = true;
        await reader.cancel(reason);
        return end();
      },
      [Symbol.asyncIterator]() {
        return this;
      },
    };
  }
}

/** Either branch of a `tee` tells the program all. */
function anyOf(branches: Outlet[]): Outlet {
  return {
    get empty() {
      return branches.some(({ empty }) => empty);
    },
    get left() {
      return branches.every(({ left }) => left);
    },
  };
}
