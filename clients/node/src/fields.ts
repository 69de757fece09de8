/** The HTTP header that carries a token, in requests and in responses. */
export const HEADER = "rove-context";
/**
 * Is "open" in the header of a response whose handler may emit between its writes, and "end" in its trailer.
 * Is "accept" in the request of a caller that understands the two fields below.
 */
export const STREAM_HEADER = "rove-stream";
/** Stands in for Content-Length, which leaves no room for a trailer in HTTP/1.1. */
export const LENGTH_HEADER = "rove-length";
/** Counts the bytes that were written before the header's token was taken: all, unless the response is open. */
export const WRITTEN_HEADER = "rove-written";

/** Gives 0 if a field is absent or is no length. */
export function asLength(value: unknown): number {
  const length = Number(value);
  return Number.isSafeInteger(length) && length > 0 ? length : 0;
}
