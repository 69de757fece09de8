import type { ReadableByteStreamController } from "node:stream/web";

/** Bounds how long the end of a stated length waits for a handler that goes on working. A Node.js origin takes 1 s. */
const TRAILER_WAIT_MS = 1500;

/** A response whose length was moved ends only with its handler. This one ends soon after its last byte. */
export function bounded(response: Response, length: number): Response {
  let reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  let left = length;
  const pull = async (controller: ReadableByteStreamController): Promise<void> => {
    reader ??= response.body!.getReader();
    const giveUp = left === 0 ? setTimeout(() => void reader!.cancel().catch(() => {}), TRAILER_WAIT_MS) : undefined;
    const { done, value } = await reader.read().finally(() => clearTimeout(giveUp));
    if (done) {
      controller.close();
      return controller.byobRequest?.respond(0);
    }
    left -= value.length;
    if (value.length === 0) return pull(controller);
    controller.enqueue(new Uint8Array(value)); // it takes the memory, which may be a pool's
  };
  const body = new ReadableStream({
    type: "bytes",
    pull,
    cancel: (reason) => (reader ?? response.body!).cancel(reason),
  });
  // A server that is handed the response may read its inner status, so that is kept where the constructor takes it.
  const { headers, status, statusText } = response;
  const init = {
    headers,
    status: status < 600 ? status : 500,
    statusText: /^[ -~]*$/.test(statusText) ? statusText : "",
  };
  return standingFor(response, new (response.constructor as typeof Response)(body, init));
}

/** Gives a response and its clones what the constructor can't. */
function standingFor({ url, type, redirected, status, statusText, ok }: Response, copy: Response): Response {
  const clone = copy.clone.bind(copy);
  const members = { url, type, redirected, status, statusText, ok, clone: () => standingFor(copy, clone()) };
  for (const [name, value] of Object.entries(members)) {
    Object.defineProperty(copy, name, { value, configurable: true, writable: true });
  }
  return copy;
}
