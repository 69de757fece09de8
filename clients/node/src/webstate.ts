// Node shows what a web stream holds only under a symbol of its own. A stream that lacks it counts as never empty.

interface State {
  readonly state?: string;
  readonly stream?: WritableStream;
  readonly controller?: object;
  readonly queue?: { readonly length: number };
  closeAlgorithm?: () => unknown;
}

let key: symbol | undefined;

function stateOf(holder: object | undefined): State | undefined {
  key ??= Object.getOwnPropertySymbols(holder ?? {}).find(({ description }) => description === "kState");
  return holder && key && (Reflect.get(holder, key) as State | undefined);
}

/** The chunks in a stream's queue. A writable's has the one that is being written. */
export function queued(stream: ReadableStream | WritableStream): number {
  return stateOf(stateOf(stream)?.controller)?.queue?.length ?? Infinity;
}

export function hasFailed(writable: WritableStream): boolean {
  return !!stateOf(writable)?.state?.startsWith("error");
}

export function streamOf(writer: WritableStreamDefaultWriter): WritableStream | undefined {
  return stateOf(writer)?.stream;
}

/** Whether Node has made a writable for a transform. */
export function isTransformEnd(writable: WritableStream): boolean {
  return Object.hasOwn(writable, "constructor");
}

/** Has `wrapper` run in place of what a writable does at its close, which for a transform is `flush`. */
export function interceptClose(writable: WritableStream, wrapper: (close: () => unknown) => unknown): void {
  const controller = stateOf(stateOf(writable)?.controller);
  const close = controller?.closeAlgorithm;
  if (close) controller.closeAlgorithm = () => wrapper(close);
}
