import { type Audience, audienceAt, forwardedHosts } from "./audience.js";
import { Pipe } from "./buffers.js";
import type { Client } from "./client.js";
import { Exchange } from "./exchange.js";
import { HEADER, STREAM_HEADER } from "./fields.js";
import { sizeOf } from "./reply.js";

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
  Pipe.watch(); // a program may set its streams up before it has a body for them
  return async (input, given) => {
    const original = isRequest(input) ? input : undefined;
    const init = plainInit(given);
    let url = new URL(original?.url ?? String(input));
    const headers = new Headers(init.headers ?? original?.headers);
    const follows = (init.redirect ?? original?.redirect ?? "follow") === "follow";
    if (!follows) return send(rove, base, input, { ...init, headers }, audienceAt(url.host));
    if (init.integrity || original?.integrity) {
      // Only fetch's own redirects keep the digest for the last response.
      const response = await send(rove, base, input, { ...init, headers }, "anyone");
      if (response.redirected) rove.lose("fetch followed a redirect by itself, to check the response's integrity");
      return response;
    }

    let hop: RequestInit = { ...plainInit(original), body: null, ...init, headers, redirect: "manual" };
    const spare = original?.body && !init.body ? original.clone() : undefined;
    let audience = audienceAt(url.host);
    let response = await send(rove, base, input, { ...init, headers, redirect: "manual" }, audience);
    for (let redirects = 1; REDIRECTS.includes(response.status) && response.headers.has("location"); redirects++) {
      Exchange.discard(response);
      const next = locationOf(response, url, redirects);
      if (next.host !== url.host) audience = "anyone";
      if (next.origin !== url.origin) for (const name of ORIGIN_HEADERS) headers.delete(name);
      if (response.status !== 303 && Symbol.asyncIterator in Object(hop.body)) {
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

/** Makes one request, and takes the tokens of its response. */
async function send(
  rove: Client,
  base: typeof fetch,
  input: Parameters<typeof fetch>[0],
  init: RequestInit,
  to: Audience,
): Promise<Response> {
  const headers = new Headers(init.headers);
  const given = headers.get(HEADER);
  const sent = rove.receive(given).join(rove.past());
  const text = rove.requestHeader(sent, to);
  if (text) headers.set(HEADER, text);
  const exchange = new Exchange(rove, new URL(isRequest(input) ? input.url : String(input)).host);
  headers.set(STREAM_HEADER, exchange.name);
  if (!headers.has("te")) headers.set("te", "trailers");
  try {
    const response = exchange.answered(await base(input, { ...init, headers }));
    if (!response.headers.has(STREAM_HEADER)) return response;
    rove.absorb(given);
    const copiedTo = to === "anyone" ? to : audienceAt(...forwardedHosts((name) => headers.get(name)));
    const others = [...response.headers].filter(([name]) => name !== HEADER);
    const whole = rove.putBack(response.headers.get(HEADER) ?? "", sent, copiedTo, sizeOf(others));
    return whole ? withToken(response, whole) : response;
  } catch (error) {
    exchange.failed(error);
    throw error;
  }
}

/** Gives a response and its clones another token. The headers that fetch gives can't be changed. */
function withToken(response: Response, text: string): Response {
  const headers = new (response.headers.constructor as typeof Headers)(response.headers);
  headers.set(HEADER, text);
  const clone = response.clone.bind(response);
  return Object.defineProperties(response, {
    headers: { value: headers, configurable: true, writable: true },
    clone: { value: () => withToken(clone(), text), configurable: true, writable: true },
  });
}
