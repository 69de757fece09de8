import { Duplex, Readable, Writable } from "node:stream";

// `pipeline`, `compose` and `Duplex.from` tell a source nothing of where it goes, and a program may have imported them
// before they could be wrapped. But they pass its chunks on unchanged within one turn, so the first one shows the way.
// Only their own calls count, since a program that passes a chunk on by itself has heard it.

export type Method = "write" | "push";
type Callee = (...args: never[]) => unknown;

/** Is told of a stream that a chunk has gone to, and says whether that settles where its source goes. */
export type Found = (target: object, by: Method) => boolean;

const FROM_LOOP = /node:internal\/streams\/(pipeline|compose):/;
const FROM_READABLE = /node:internal\/streams\/(compose|duplexify):|pumpToWeb \(node:/;

interface Traced {
  readonly chunk: unknown;
  readonly passedOnBy: RegExp;
  readonly found: Found;
}

/** The chunks that are on their way. Equal texts arrive in this order. */
let traced: Traced[] = [];
let watching = false;

/** Traces the chunk that a `Readable` is giving out. */
export function traceData(chunk: unknown, found: Found): void {
  traced.unshift(forOneTurn({ chunk, passedOnBy: FROM_READABLE, found }));
}

/** Traces the chunk of an iterator's result, if it is a pipeline that is calling `next`. */
export function traceResult(next: Callee, result: Promise<IteratorResult<unknown>>, found: Found): void {
  if (!FROM_LOOP.test(callerOf(next))) return;
  result.then(
    ({ value: chunk }) => traced.push(forOneTurn({ chunk, passedOnBy: FROM_LOOP, found })),
    () => {}, // the pipeline gets the error
  );
}

function forOneTurn(entry: Traced): Traced {
  watch();
  setImmediate(() => forget(entry));
  return entry;
}

function forget(entry: Traced): void {
  traced = traced.filter((other) => other !== entry);
}

function watch(): void {
  if (watching) return;
  watching = true;
  for (const { prototype } of [Writable, Duplex, WritableStreamDefaultWriter]) watchMethod(prototype, "write");
  watchMethod(Readable.prototype, "push");
}

function watchMethod(prototype: object, name: Method): void {
  const inner = Reflect.get(prototype, name) as (...args: unknown[]) => unknown;
  Reflect.set(prototype, name, function outer(this: object, ...args: unknown[]) {
    if (traced.length > 0) {
      const chunk = args[0];
      let caller: string | undefined;
      const entry = traced.find((one) => one.chunk === chunk && one.passedOnBy.test((caller ??= callerOf(outer))));
      if (entry?.found(this, name)) forget(entry);
    }
    return inner.apply(this, args);
  });
}

function callerOf(callee: Callee): string {
  const place: { stack?: unknown } = {};
  Error.captureStackTrace(place, callee);
  return String(place.stack).split("\n")[1] ?? "";
}
