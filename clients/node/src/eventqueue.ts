// `events.on` keeps a queue that it shows to nobody, and a program that imports it by name gets no wrapper.
// So only the promises that it settles tell what its loop has taken.
import { promiseHooks } from "node:v8";

/** How long a queue is watched after it has last moved. That slows every promise, and a loop may have left. */
const PATIENCE_MS = 10_000;

/** Whether a listener is that of `events.on`. */
export function isQueue(listener: { name: string }): boolean {
  return !listener.name && /^function\(\.\.\.args\) \{\s+return eventHandler\(args\);/.test(String(listener));
}

/** Whether a listener is that of the `close` option of `events.on`. */
export function closesQueue({ name }: { name: string }): boolean {
  return name === "closeHandler";
}

/** Emits to the queues of `events.on`. One settles an earlier promise only if its loop has taken all, and waits. */
export function offer<T>(emit: () => T, heard: () => void): T {
  const fresh = new Set<unknown>();
  const stop = promiseHooks.createHook({
    init: (promise) => void fresh.add(promise),
    settled: (promise) => {
      if (!fresh.has(promise)) heard();
    },
  });
  try {
    return emit();
  } finally {
    stop();
  }
}

/** The chunks that a stream has given to `events.on`. */
export class EventQueue {
  static readonly #ofChunk = new WeakMap<object, EventQueue>();
  /** The queues that are watched, each with the timer that ends that. */
  static readonly #watched = new Map<EventQueue, NodeJS.Timeout>();
  static #stopHook: (() => void) | undefined;

  /** The latest chunk, until a loop takes it. */
  #waiting: { chunk: unknown } | undefined;

  get empty(): boolean {
    return !this.#waiting;
  }

  /** A text that has to wait is not watched, since another queue may hold an equal one. */
  give<T>(chunk: unknown, emit: () => T): T {
    this.#waiting = { chunk };
    const listened = this.offer(emit);
    if (listened && this.#waiting && typeof chunk === "object" && chunk) {
      EventQueue.#ofChunk.set(chunk, this);
      this.#watch();
    }
    return listened;
  }

  offer<T>(emit: () => T): T {
    return offer(emit, () => this.#clear());
  }

  #clear(): void {
    this.#waiting = undefined;
    this.#unwatch();
  }

  static #taken(chunk: unknown): void {
    const queue = EventQueue.#ofChunk.get(chunk as object);
    if (!queue || !queue.#waiting) return;
    if (queue.#waiting.chunk === chunk) queue.#clear();
    else queue.#watch();
  }

  #watch(): void {
    clearTimeout(EventQueue.#watched.get(this));
    EventQueue.#watched.set(this, setTimeout(() => this.#unwatch(), PATIENCE_MS).unref());
    EventQueue.#stopHook ??= watchTaking(EventQueue.#taken);
  }

  #unwatch(): void {
    clearTimeout(EventQueue.#watched.get(this));
    if (!EventQueue.#watched.delete(this) || EventQueue.#watched.size > 0) return;
    EventQueue.#stopHook?.();
    EventQueue.#stopHook = undefined;
  }
}

/** Reports each value that leaves any queue of `events.on`, before its loop has it. It comes in a promise that is settled at once. */
function watchTaking(taken: (value: unknown) => void): () => void {
  let newest: unknown;
  return promiseHooks.createHook({
    init: (promise, parent: unknown) => void (newest = parent ? undefined : promise),
    settled: function settled(promise: Promise<{ value?: unknown } | undefined>) {
      if (promise !== newest || !isCalledByQueue(settled)) return;
      promise.then(
        (result) => Array.isArray(result?.value) && taken(result.value[0]),
        () => {}, // the loop gets the error
      );
    } as (promise: Promise<unknown>) => void,
  }) as () => void;
}

function isCalledByQueue(hook: (promise: never) => void): boolean {
  const { stackTraceLimit, prepareStackTrace } = Error;
  const trace: { stack?: unknown } = {};
  Reflect.set(Error, "stackTraceLimit", 2);
  Reflect.set(Error, "prepareStackTrace", hasQueue);
  try {
    Error.captureStackTrace(trace, hook);
    return trace.stack === true;
  } finally {
    Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
    Reflect.set(Error, "prepareStackTrace", prepareStackTrace);
  }
}

function hasQueue(_error: unknown, callers: NodeJS.CallSite[]): boolean {
  return callers.some((caller) => caller.getFileName() === "node:events" && caller.getFunctionName() === "next");
}
