import { isErrored, isReadable, type Readable } from "node:stream";
import { type Outlet, outletAt, Pipe } from "./buffers.js";
import { traceResult } from "./handover.js";
import { intercept } from "./intercept.js";
import { readableBehind, watchTransforms } from "./transforms.js";

/**
 * A body, or a web stream that one flows into, with those behind it. It looks drained once it is cancelled, or once
 * the pipes behind it have room for the rest, so both are watched.
 */
export class WebPipe implements Outlet {
  static readonly #of = new WeakMap<object, WebPipe>();

  /** The same stream, for the calls of Node's that also take a web stream. */
  readonly #state: Readable;
  #outlet: Outlet | undefined;
  /** It was cancelled after a part, or a loop has yet to finish it. */
  #cutShort = false;
  #cancelled = false;

  static at(source: unknown): WebPipe | undefined {
    return WebPipe.#of.get(source as object);
  }

  static of(body: ReadableStream, onCancel?: () => void): WebPipe {
    return WebPipe.at(body) ?? new WebPipe(body, onCancel);
  }

  private constructor(
    private readonly body: ReadableStream,
    onCancel?: () => void,
  ) {
    WebPipe.#of.set(body, this);
    Pipe.watch();
    watchTransforms();
    this.#state = body as unknown as Readable;
    const cuts = (end: () => object): object => {
      if (isReadable(this.#state)) this.#cutShort = true;
      if (this.#cutShort) this.#cancelled = true;
      return end();
    };
    intercept(body, "cancel", (cancel) => {
      if (body.locked) return cancel(); // it fails
      onCancel?.();
      return cuts(cancel);
    });
    intercept(body, "pipeThrough", (pipeThrough) => {
      const outlet = pipeThrough() as ReadableStream;
      this.leadTo(WebPipe.of(outlet));
      return outlet;
    });
    intercept(body, "pipeTo", (pipeTo, [writable, options]) => {
      const outlet = readableBehind(writable);
      // Only its end shows that a web stream is empty.
      const keepsOpen = (options as { preventClose?: boolean } | undefined)?.preventClose;
      if (outlet && !keepsOpen && !body.locked && !(writable as WritableStream).locked) this.leadTo(WebPipe.of(outlet));
      return pipeTo();
    });
    intercept(body, "getReader", (getReader) => intercept(getReader(), "cancel", cuts));
    for (const name of ["values", Symbol.asyncIterator]) {
      intercept(body, name, (values, [options]) => {
        const keepsOpen = (options as { preventCancel?: boolean } | undefined)?.preventCancel;
        return keepsOpen ? values() : this.#readAhead();
      });
    }
  }

  /** Returns whether there was an outlet to lead to. */
  leadTo(outlet: Outlet | undefined): boolean {
    this.#outlet = outlet;
    return !!outlet;
  }

  get left(): boolean {
    return this.#cancelled || isErrored(this.#state) || !!this.#outlet?.left;
  }

  get empty(): boolean {
    return !isReadable(this.#state) && !isErrored(this.#state) && !this.#cutShort && (this.#outlet?.empty ?? true);
  }

  /** Iterates a body one chunk ahead, since only a further read shows that a chunk was the last. */
  #readAhead(): AsyncIterableIterator<unknown> {
    const reader = this.body.getReader();
    let ahead: Promise<IteratorResult<unknown>> | undefined;
    let ended = false;
    const read = async (): Promise<IteratorResult<unknown>> => {
      const result = await reader.read();
      if (!result.done) return result;
      if (!ended) this.#cutShort = false;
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
      if (!ahead) traceResult(next, due, (target, by) => this.leadTo(outletAt(target, by)));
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
