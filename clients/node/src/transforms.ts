import { Duplex, Writable } from "node:stream";
import web from "node:stream/web";
import { type Outlet, outletBehind } from "./buffers.js";
import { intercept } from "./intercept.js";
import { WebPipe } from "./webpipe.js";
import { hasFailed, isTransformEnd, queued } from "./webstate.js";

// A web writable does not show where its chunks come out, so that is noted as it is handed out.

/** The readable end of each transform. */
const readables = new WeakMap<object, WebPipe>();
/** The stream of Node's own that `toWeb` was given. */
const adapted = new WeakMap<object, Writable>();

/** Pairs the ends of every web transform from now on. A `TextDecoderStream` has a `TransformStream` inside. */
export function watchTransforms(): void {
  watchEnds(web.TransformStream.prototype, false);
  for (const { prototype } of [web.CompressionStream, web.DecompressionStream]) watchEnds(prototype, true);
  for (const kind of [Writable, Duplex]) {
    intercept(kind, "toWeb", (adapt, [target]) => {
      const made = adapt();
      adapted.set(kind === Duplex ? (made as TransformStream).writable : made, target as Writable);
      return made;
    });
  }
}

/** The queues of a transform that has zlib's buffer inside don't show whether it is empty. */
function watchEnds(prototype: object, hasZlib: boolean): void {
  const names = ["readable", "writable"];
  const getters = names.map((name) => Object.getOwnPropertyDescriptor(prototype, name)?.get);
  if (getters.includes(undefined)) return;
  for (const [i, name] of names.entries()) {
    Reflect.defineProperty(prototype, name, {
      get(this: object) {
        const ends = getters.map((get) => get!.call(this)) as [ReadableStream, WritableStream];
        const [readable, writable] = ends;
        // Nothing is known of a reader that came before the pairing.
        if (!readables.has(writable) && !readable.locked) {
          readables.set(writable, WebPipe.expecting(readable, hasZlib ? undefined : writable));
        }
        return ends[i];
      },
    });
  }
}

/** The outlet that a web writable is, for a source that `closes` it or may leave it open. */
export function webSink(writable: WritableStream, closes: boolean): Outlet {
  const transform = readables.get(writable);
  if (transform) return transform.asOutlet(closes);
  const target = adapted.get(writable);
  if (!target && isTransformEnd(writable)) return { empty: false };
  const next = target && outletBehind(target);
  return {
    get empty() {
      return queued(writable) <= 1 && !hasFailed(writable) && (next?.empty ?? true);
    },
  };
}
