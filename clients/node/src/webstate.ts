import { intercept } from "./intercept.js";

// Node shows what a web stream holds only under a symbol of its own. A stream that lacks it counts as never empty.

interface State {
  readonly state?: string;
  readonly stream?: WritableStream;
  readonly controller?: object;
  readonly queue?: { readonly length: number };
  readonly inFlightCloseRequest?: { readonly promise?: unknown };
  readonly writeAlgorithm?: unknown;
  closeAlgorithm?: () => unknown;
}

let key: symbol | undefined;

function symbolOf(holder: object, name: string): symbol | undefined {
  return Object.getOwnPropertySymbols(holder).find(({ description }) => description === name);
}

function stateOf(holder: object | undefined): State | undefined {
  key ??= symbolOf(holder ?? {}, "kState");
  return holder && key && (Reflect.get(holder, key) as State | undefined);
}

/** The chunks in a stream's queue. A writable's has the one that is being written. */
export function queued(stream: ReadableStream | WritableStream): number {
  return stateOf(stateOf(stream)?.controller)?.queue?.length ?? Infinity;
}

/** One that is closing has taken all, although the `terminate` in a `TextDecoderStream`'s flush fails it for a moment. */
export function hasFailed(writable: WritableStream | undefined): boolean {
  const { state, inFlightCloseRequest } = stateOf(writable) ?? {};
  return !!state?.startsWith("error") && !inFlightCloseRequest?.promise;
}

export function streamOf(writer: WritableStreamDefaultWriter): WritableStream | undefined {
  return stateOf(writer)?.stream;
}

/** Whether Node has made a writable for a transform. One that it has transferred looks the same, but writes to a sink. */
export function isTransformEnd(writable: WritableStream): boolean {
  return Object.hasOwn(writable, "constructor") && writeOf(writable) !== writeOf(new WritableStream({ write() {} }));
}

function writeOf(writable: WritableStream): string {
  return String(stateOf(stateOf(writable)?.controller)?.writeAlgorithm);
}

/** Calls `listener` before a stream that has not ended is cancelled, also if one of Node's pipes does that. */
export function beforeCancel(readable: ReadableStream, listener: () => void): void {
  const controller = stateOf(readable)?.controller;
  const method = controller && symbolOf(Object.getPrototypeOf(controller) as object, "kCancel");
  if (method) intercept(controller, method, (cancel) => (listener(), cancel()));
}

/** Has `wrapper` run in place of what a writable does at its close, which for a transform is `flush`. */
export function interceptClose(writable: WritableStream, wrapper: (close: () => unknown) => unknown): void {
  const controller = stateOf(stateOf(writable)?.controller);
  const close = controller?.closeAlgorithm;
  if (close) controller.closeAlgorithm = () => wrapper(close);
}
