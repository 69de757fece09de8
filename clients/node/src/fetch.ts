import { AsyncLocalStorage } from "node:async_hooks";
import { subscribe } from "node:diagnostics_channel";
import { type Audience, audienceAt } from "./audience.js";
import type { Client } from "./client.js";
import { asLength, HEADER, LENGTH_HEADER, STREAM_HEADER } from "./fields.js";
import { type Flow, flows, inFlow } from "./flow.js";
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
  watchTrailers();
  return async (input, given) => {
    const original = input instanceof Request ? input : undefined;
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
      flows.getStore()?.streams.delete(response); // its body is never read
      void response.body?.cancel().catch(() => {});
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

function plainInit(given: RequestInit | undefined): RequestInit {
  const members = INIT_MEMBERS.map((name) => [name, (given as Record<string, unknown> | undefined)?.[name]]);
  const own = given instanceof Request ? [] : Object.entries(given ?? {});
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
  const text = rove.requestHeader(rove.parse(headers.get(HEADER)).join(rove.past()), to);
  if (text) headers.set(HEADER, text);
  headers.set(STREAM_HEADER, "accept");
  const exchange = new Exchange(rove);
  try {
    const response = withLength(await exchanges.run(exchange, base, input, { ...init, headers }));
    exchange.answered(response);
    return response;
  } catch (error) {
    exchange.failed(error);
    throw error;
  }
}

/** Gives a response back the length that made room for its trailer, and fails a body of another length. */
function withLength(response: Response): Response {
  const { status, statusText, body, url, redirected, type } = response;
  const length = asLength(response.headers.get(LENGTH_HEADER));
  // Under an encoding, the handler may have counted other bytes.
  if (length === 0 || !body || response.headers.has("content-encoding")) return response;
  const headers = new Headers(response.headers);
  for (const name of [LENGTH_HEADER, "transfer-encoding"]) headers.delete(name);
  headers.set("content-length", String(length));
  const reader = body.getReader();
  let read = 0;
  const counted = new ReadableStream({
    type: "bytes",
    async pull(controller) {
      const { done, value } = await reader.read();
      read += value?.byteLength ?? 0;
      if (read > length || (done && read < length)) {
        await reader.cancel();
        throw new TypeError("terminated", { cause: new Error("the body's length does not match its Content-Length") });
      }
      if (done) {
        controller.close();
        controller.byobRequest?.respond(0);
      } else controller.enqueue(value);
    },
    cancel: (reason) => reader.cancel(reason),
  });
  return Object.defineProperties(new Response(counted, { status, statusText, headers }), {
    url: { value: url },
    redirected: { value: redirected, configurable: true },
    type: { value: type },
  });
}

/** What comes back for one request. */
class Exchange {
  readonly #flow = flows.getStore();
  #gotHeader = false;
  #ended = false;
  /** The response and its clones, if it is an open stream. */
  readonly #open: Response[] = [];

  constructor(private readonly rove: Client) {}

  /** Also sees the header of a response that fetch turns into an error, as with `redirect: "error"`. */
  header(tokens: string[]): void {
    this.#gotHeader = true;
    inFlow(this.#flow, () => this.rove.absorb(tokens));
  }

  answered(response: Response): void {
    if (!this.#gotHeader || response.redirected) this.rove.absorb(response.headers.get(HEADER));
    if (response.headers.get(STREAM_HEADER) !== "open") return;
    if (this.#flow) this.#watch(response, this.#flow);
    else if (!this.#ended) this.rove.absorb(Token.lost.toString());
  }

  /** Has the flow in doubt from the first read of the response, or of a clone, until the trailer comes. */
  #watch(response: Response, flow: Flow): Response {
    flow.streamed = true;
    if (this.#ended) return response;
    this.#open.push(response);
    flow.streams.add(response);
    const clone = response.clone.bind(response);
    return Object.defineProperty(response, "clone", { value: () => this.#watch(clone(), flow), configurable: true });
  }

  trailer(tokens: string[], ended: boolean): void {
    inFlow(this.#flow, () => this.rove.absorb(tokens));
    this.#ended = ended;
    if (ended) for (const response of this.#open) this.#flow?.streams.delete(response);
  }

  failed(error: unknown): void {
    const code = (error as { cause?: { code?: unknown } } | undefined)?.cause?.code;
    if (code === "UND_ERR_HEADERS_OVERFLOW" || String(code).startsWith("HPE_")) {
      this.rove.lose(`an answer could not be read: ${code}`);
    }
  }
}

const exchanges = new AsyncLocalStorage<Exchange>();
let watching = false;

/** `fetch` shows no trailers, but Node's implementation of it publishes them. */
function watchTrailers(): void {
  if (watching) return;
  watching = true;
  const exchangeOf = new WeakMap<object, Exchange>();
  subscribe("undici:request:create", (message) => {
    const exchange = exchanges.getStore();
    if (exchange) exchangeOf.set((message as { request: object }).request, exchange);
  });
  subscribe("undici:request:headers", (message) => {
    const { request, response } = message as { request: object; response: { statusCode: number; headers: Buffer[] } };
    if (response.statusCode >= 200) exchangeOf.get(request)?.header(valuesOf(response.headers, HEADER));
  });
  subscribe("undici:request:trailers", (message) => {
    const { request, trailers } = message as { request: object; trailers: Buffer[] };
    exchangeOf.get(request)?.trailer(valuesOf(trailers, HEADER), valuesOf(trailers, STREAM_HEADER).includes("end"));
  });
}

/** Picks a field's values from a list of names and values. */
function valuesOf(raw: Buffer[], name: string): string[] {
  if (!Array.isArray(raw)) return [];
  return raw.filter((_, i) => i % 2 === 1 && String(raw[i - 1]).toLowerCase() === name).map(String);
}
