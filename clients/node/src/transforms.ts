// The writable end of a web transform does not show the readable one, so the two are paired as the first is handed out.

const readables = new WeakMap<object, ReadableStream>();
let watching = false;

/** Pairs the ends of every `TransformStream` from now on. A `TextDecoderStream` has one inside. */
export function watchTransforms(): void {
  if (watching) return;
  watching = true;
  const { prototype } = TransformStream;
  const [readable, writable] = ["readable", "writable"].map(
    (end) => Object.getOwnPropertyDescriptor(prototype, end)?.get,
  );
  if (!readable || !writable) return;
  Reflect.defineProperty(prototype, "writable", {
    get(this: TransformStream) {
      const end = writable.call(this) as object;
      readables.set(end, readable.call(this) as ReadableStream);
      return end;
    },
  });
}

export function readableBehind(writable: unknown): ReadableStream | undefined {
  return readables.get(writable as object);
}
