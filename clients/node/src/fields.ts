import type { IncomingMessage } from "node:http";

/** The HTTP header that carries a token, in requests and in responses. */
export const HEADER = "rove-context";
/**
 * Is "open" in a response whose header left before its handler had written all of it, and then "end" in the trailer.
 * Is "whole" in any other response, so that a gateway may wait for the end. Starts with "call" in a request.
 */
export const STREAM_HEADER = "rove-stream";
/** Says that even the header of an open response may tell of events that only the trailer names. */
export const DOUBT_HEADER = "rove-doubt";
/** Is `fetcher`'s name for an open response. A gateway that copies it shows its `handler` which stream it relays. */
export const TAKEN_HEADER = "rove-taken";
/**
 * A Content-Length leaves no room for a trailer in HTTP/1.1, so an open response moves it to this field, as
 * "rove-length=LENGTH;ENCODING". Proxies drop the field, so it can't outlive a change to the body.
 */
export const LENGTH_HEADER = "keep-alive";
export const LENGTH_PREFIX = "rove-length=";

/**
 * Whether a request was sent again by a gateway that does not say so, as a real proxy would. It shows by another host
 * than the caller named, or by joined lines, and such a gateway may copy the field of a moved length too.
 * This blanks the host, since a handler that copies the request has its `handler` to look after that field.
 */
export function takeCallHost({ headers, headersDistinct }: IncomingMessage): boolean {
  const [call, host] = String(headers[STREAM_HEADER]).split("@");
  if (!host) return false;
  headers[STREAM_HEADER] = `${call}@`;
  if (headers["via"] || headers.forwarded || headers["x-forwarded-for"]) return false;
  const joined = call!.includes(",") && headersDistinct?.[STREAM_HEADER]?.length === 1;
  return joined || host.toLowerCase() !== headers.host?.toLowerCase();
}

/** Whether a caller completes a response's token with its request's. Those that name a host do. */
export function putsBack({ headers }: IncomingMessage): boolean {
  return String(headers[STREAM_HEADER]).includes("@");
}

/** Gives 0 if a field is absent or is no length. */
export function asLength(value: unknown): number {
  const length = Number(value);
  return Number.isSafeInteger(length) && length > 0 ? length : 0;
}
