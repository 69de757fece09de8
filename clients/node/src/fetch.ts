import { finished, Readable } from "node:stream";
import { type Audience, audienceAt, forwardedHosts } from "./audience.js";
import { BAGGAGE_HEADER, withMember } from "./baggage.js";
import type { Client } from "./client.js";
import { Exchange } from "./exchange.js";
import { digestOf, HEADER, NOTE_HEADER, sizeOf, STREAM_HEADER } from "./fields.js";
import { flows } from "./flow.js";
import { Token } from "./token.js";

const REDIRECTS = [301, 302, 303, 307, 308];
const MAX_REDIRECTS = 20;
const BODY_HEADERS = ["content-encoding", "content-language", "content-length", "content-location", "content-type"];
const ORIGIN_HEADERS = ["authorization", "cookie", "host", "proxy-authorization"];
/** The members of a `RequestInit`, which may be inherited or be getters, as those of a `Request` are. */
const INIT_MEMBERS = `body cache credentials dispatcher duplex headers integrity keepalive method mode priority redirect
  referrer referrerPolicy signal`.split(/\s+/);

/**
 * Wraps `fetch`. Each request carries the current flow's past, and each response adds to that flow. It follows
 * redirects itself, since `fetch` hides their responses. The token is sealed for a public host, and after a redirect
 * to another host.
 */
export function fetcher(rove: Client, base: typeof fetch = fetch): typeof fetch {
  return async (input, given) => {
    const original = isRequest(input) ? input : undefined;
    const init = plainInit(given);
    let url = new URL(original?.url ?? String(input));
    const headers = new Headers(init.headers ?? original?.headers);
    const follows = (init.redirect ?? original?.redirect ?? "follow") === "follow";
    const spare = original?.body && !init.body ? replayable(original) : undefined;
    const streamed = isStream(init.body) ? init.body : spare || init.body ? undefined : original?.body;
    if (!follows) return send(rove, base, input, { ...init, headers }, audienceAt(url.host), streamed);
    if (init.integrity || original?.integrity) {
      // Only fetch's own redirects keep the digest for the last response.
      const response = await send(rove, base, input, { ...init, headers }, "anyone", streamed);
      if (response.redirected) rove.lose("fetch followed a redirect by itself, to check the response's integrity");
      return response;
    }

    let hop: RequestInit = { ...plainInit(original), body: null, ...init, headers, redirect: "manual" };
    let audience = audienceAt(url.host);
    let response = await send(rove, base, input, { ...init, headers, redirect: "manual" }, audience, streamed);
    for (let redirects = 1; REDIRECTS.includes(response.status) && response.headers.has("location"); redirects++) {
      discard(response.body);
      const next = locationOf(response, url, redirects);
      if (next.host !== url.host) audience = "anyone";
      if (next.origin !== url.origin) for (const name of ORIGIN_HEADERS) headers.delete(name);
      if (response.status !== 303 && streamed && hop.method !== "GET") {
        throw failed("a redirect needs the body again, but it was a stream");
      }
      if (turnsIntoGet(response.status, (hop.method ?? "GET").toUpperCase())) {
        for (const name of BODY_HEADERS) headers.delete(name);
        hop = { ...hop, method: "GET", body: null };
      } else if (spare && !spare.bodyUsed && hop.method !== "GET") {
        hop = { ...hop, body: await spare.arrayBuffer() };
      }
      url = next;
      response = Object.defineProperty(await send(rove, base, url, hop, audience), "redirected", { value: true });
    }
    return response;
  };
}

/** The undici package and others have a `Request` of their own. */
function isRequest(value: unknown): value is Request {
  return Object.prototype.toString.call(value) === "[object Request]";
}

function isStream(body: unknown): boolean {
  return Symbol.asyncIterator in Object(body);
}

/** A copy of a request's body for a redirect, unless it is a stream. The standard tells that only by refusing "no-cors". */
function replayable(request: Request): Request | undefined {
  if (request.bodyUsed || request.body?.locked) return undefined; // fetch refuses it
  const copy = request.clone();
  try {
    return new (request.constructor as typeof Request)(copy, { mode: "no-cors", method: "POST" });
  } catch {
    return void discard(copy.body);
  }
}

/** Another fetch's body may be a stream of Node's own. */
function discard(body: unknown): void {
  if (body instanceof Readable) body.destroy();
  else void (body as ReadableStream | null)?.cancel().catch(() => {});
}

function plainInit(given: RequestInit | undefined): RequestInit {
  const members = INIT_MEMBERS.map((name) => [name, (given as Record<string, unknown> | undefined)?.[name]]);
  const own = isRequest(given) ? [] : Object.entries(given ?? {});
  return Object.fromEntries([...own, ...members].filter(([, value]) => value !== undefined));
}

function locationOf(response: Response, from: URL, redirects: number): URL {
  if (redirects > MAX_REDIRECTS) throw failed("redirect count exceeded");
  // Headers give bytes as Latin-1, and a location is UTF-8.
  const location = Buffer.from(response.headers.get("location")!, "latin1").toString();
  const url = URL.canParse(location, from.href) ? new URL(location, from) : undefined;
  if (url?.protocol !== "http:" && url?.protocol !== "https:") throw failed("a redirect must lead to an HTTP(S) URL");
  return url;
}

function turnsIntoGet(status: number, method: string): boolean {
  return status === 303 ? method !== "HEAD" : status < 303 && method === "POST";
}

function failed(cause: string): TypeError {
  return new TypeError("fetch failed", { cause: new Error(cause) });
}

/** Makes one request, and takes the tokens of its response. A body that is streamed may tell more than its header. */
async function send(
  rove: Client,
  base: typeof fetch,
  input: Parameters<typeof fetch>[0],
  init: RequestInit,
  to: Audience,
  streamed?: unknown,
): Promise<Response> {
  const headers = new Headers(init.headers);
  const given = rove.receiveAlone(headers.get(HEADER));
  const upload = streamed ? rove.openCall() : undefined;
  const url = new URL(isRequest(input) ? input.url : String(input));
  const exchange = new Exchange(rove, url, upload);
  try {
    const sent = given.join(rove.past());
    const baggage = rove.baggageFor(url, sent);
    if (baggage) exchange.expectNoStamp();
    if (baggage) headers.set(BAGGAGE_HEADER, withMember(headers.get(BAGGAGE_HEADER) ?? "", baggage));
    headers.delete(HEADER);
    const text = rove.requestHeader(sent, to, upload, url.href.length + sizeOf([...headers]));
    if (text) headers.set(HEADER, text);
    if (upload) headers.set(NOTE_HEADER, digestOf(upload.source));
    else headers.delete(NOTE_HEADER);
    headers.set(STREAM_HEADER, exchange.name);
    const body = upload && atEnd(streamed as AsyncIterable<Uint8Array>, () => upload.end());
    const response = exchange.answered(await base(input, { ...init, ...(body && { body }), headers }));
    if (baggage && !response.headers.has(STREAM_HEADER)) rove.follow(rove.lostAt(url.host)); // none comes back
    if (!response.headers.has(STREAM_HEADER) || sent.isEmpty) return response;
    const request = flows.getStore()?.request ?? Token.empty;
    rove.follow(given.beyond(request)); // which the response has left out
    const copiedTo = to === "anyone" ? to : audienceAt(...forwardedHosts((name) => headers.get(name)));
    const own = sent.beyond(request);
    return own.isEmpty ? response : withToken(response, (fields) => rove.putBack(fields, own, copiedTo));
  } catch (error) {
    upload?.end();
    exchange.failed(error);
    throw error;
  }
}

/** Gives a response and its clones another token, once their headers are asked for. Those of fetch can't be changed. */
function withToken(response: Response, change: (headers: Headers) => void): Response {
  const [given, clone] = [response.headers, response.clone.bind(response)];
  let headers: Headers | undefined;
  const get = (): Headers => {
    if (!headers) change((headers = new (given.constructor as typeof Headers)(given)));
    return headers;
  };
  return Object.defineProperties(response, {
    headers: { get, configurable: true },
    clone: { value: () => withToken(clone(), change), configurable: true, writable: true },
  });
}

/** Calls `ended` once a body has given its last byte. Only a bare iterable has to be replaced for that. */
function atEnd(body: AsyncIterable<Uint8Array>, ended: () => void): AsyncIterable<Uint8Array> | undefined {
  if (body instanceof Readable || body instanceof ReadableStream) {
    return void finished(body as Readable, { writable: false }, ended);
  }
  return (async function* () {
    try {
      yield* body;
    } finally {
      ended();
    }
  })();
}
