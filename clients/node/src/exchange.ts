import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { subscribe } from "node:diagnostics_channel";
import { Readable } from "node:stream";
import type { Client } from "./client.js";
import { asLength, DOUBT_HEADER, HEADER, LENGTH_HEADER, LENGTH_PREFIX, STREAM_HEADER, TAKEN_HEADER } from "./fields.js";
import { flows } from "./flow.js";
import { Stream } from "./stream.js";
import { Token } from "./token.js";
import { offTrail, openReplies } from "./trail.js";
import { WebPipe } from "./webpipe.js";

/** The methods that read a whole body. */
const READERS = ["arrayBuffer", "blob", "bytes", "formData", "json", "text"];

/** Fields as undici has them: a list of names and values over HTTP/1.1, and an object over HTTP/2. */
type RawFields = unknown[] | Record<string, unknown> | null | undefined;

/**
 * What comes back for one request. `fetch` shows neither trailers nor the attempts that a dispatcher retries, but
 * undici publishes them. It does so in the async context of whichever call last used the connection, so a request is
 * known only by the name that it carries in a field.
 */
export class Exchange {
  static readonly #named = new Map<string, WeakRef<Exchange>>();
  static readonly #names = new FinalizationRegistry<string>((name) => Exchange.#named.delete(name));
  static readonly #ofResponse = new WeakMap<Response, Exchange>();
  static readonly #attempts = new WeakMap<object, { exchange: Exchange; stream: Stream }>();
  static #watching = false;

  readonly name: string;
  readonly #flow = flows.getStore();
  /** Where the answers go if there is no flow. */
  readonly #replies = this.#flow ? undefined : openReplies();
  /** Runs a function in the context of the call. */
  readonly #asCaller = AsyncLocalStorage.snapshot();
  /** The token in the latest header. */
  #text = "";
  /** The latest attempt that was answered. */
  #stream = new Stream();

  constructor(
    private readonly rove: Client,
    host: string,
  ) {
    this.name = `call ${randomUUID()} @${host}`;
    Exchange.#watch();
    Exchange.#named.set(this.name, new WeakRef(this));
    Exchange.#names.register(this, this.name);
  }

  static #watch(): void {
    if (Exchange.#watching) return;
    Exchange.#watching = true;
    subscribe("undici:request:headers", (message) => {
      const { request, response } = message as {
        request: { headers: RawFields };
        response: { statusCode: number; headers: RawFields };
      };
      const exchange = Exchange.#named.get(valuesOf(request.headers, STREAM_HEADER).join())?.deref();
      if (!exchange || response.statusCode < 200) return;
      exchange.#stream = new Stream();
      Exchange.#attempts.set(request, { exchange, stream: exchange.#stream });
      exchange.#takeHeader(valuesOf(response.headers, HEADER).join(", "));
    });
    subscribe("undici:request:trailers", (message) => {
      const { request, trailers } = message as { request: object; trailers: RawFields };
      const attempt = Exchange.#attempts.get(request);
      if (!attempt) return;
      const { exchange, stream } = attempt;
      const { rove } = exchange;
      const texts = valuesOf(trailers, HEADER);
      if (valuesOf(trailers, STREAM_HEADER).includes("end")) stream.arrived = rove.parse(texts);
      else exchange.#asCaller(() => rove.absorb(texts));
      stream.bare = !stream.arrived;
    });
  }

  /** Lets go of a response whose body is never read. */
  static discard(response: Response): void {
    const exchange = Exchange.#ofResponse.get(response);
    if (exchange) {
      exchange.#stream.responses.clear();
      if (!exchange.#stream.doubtful) exchange.#stream.arrived = Token.empty;
    }
    const body: unknown = response.body;
    if (body instanceof Readable)
      body.destroy(); // as another fetch has it
    else void response.body?.cancel().catch(() => {});
  }

  /** Also sees the header of a response that fetch turns into an error, as with `redirect: "error"`. */
  #takeHeader(text: string): void {
    if (text !== this.#text) this.#asCaller(() => this.rove.absorb(text));
    this.#text = text;
  }

  answered(response: Response): Response {
    Exchange.#ofResponse.set(response, this);
    this.#takeHeader(response.headers.get(HEADER) ?? "");
    if (response.headers.get(STREAM_HEADER) !== "open") return response;
    const stream = this.#stream;
    stream.doubtful = response.headers.has(DOUBT_HEADER);
    if (this.#flow) {
      this.#flow.hold(stream);
      this.#flow.client = this.rove;
    } else {
      offTrail(() => this.rove.absorb((stream.trailer ?? Token.lost).toString())); // only a fork can wait for the trailer
      this.#replies!.hold(stream);
    }
    const headers = withLength(response.headers);
    headers.set(TAKEN_HEADER, stream.name);
    return watched(response, stream, headers);
  }

  failed(error: unknown): void {
    const code = (error as { cause?: { code?: unknown } } | undefined)?.cause?.code;
    if (code === "UND_ERR_HEADERS_OVERFLOW" || String(code).startsWith("HPE_")) {
      this.rove.lose(`an answer could not be read: ${code}`);
    }
  }
}

/** Ties a response and its clones to their stream. A flow that reads a whole body is sure to be the stream's reader. */
function watched(response: Response, stream: Stream, headers: Headers): Response {
  stream.responses.add(response);
  const methods = response as unknown as Record<string, (() => unknown) | undefined>;
  const define = (name: string, value: unknown): unknown =>
    Object.defineProperty(response, name, { value, configurable: true, writable: true });
  for (const name of READERS) {
    const read = methods[name]?.bind(response);
    if (!read) continue;
    define(name, () => {
      flows.getStore()?.hold(stream);
      stream.claimed ||= stream.responses.size === 1 && !stream.told;
      return read();
    });
  }
  const clone = response.clone.bind(response);
  define("clone", () => {
    const copy = watched(clone(), stream, headers);
    watchCancel(response, stream); // it has a new body now
    return copy;
  });
  define("headers", headers);
  watchCancel(response, stream);
  return response;
}

/** A body that is cancelled unread counts as used, but has told nothing. */
function watchCancel(response: Response, stream: Stream): void {
  const { body } = response;
  if (!body?.cancel) return; // another fetch's body may be a stream of Node's own
  WebPipe.of(body).onCancel = () => {
    if (!response.bodyUsed) stream.responses.delete(response);
  };
}

/** Gives back the length that made room for a trailer, unless an outer layer has encoded the body since. */
function withLength(given: Headers): Headers {
  const headers = new (given.constructor as typeof Headers)(given);
  const moved = headers.get(LENGTH_HEADER);
  if (!moved?.startsWith(LENGTH_PREFIX)) return headers;
  headers.delete(LENGTH_HEADER);
  const [length, encoding] = moved.slice(LENGTH_PREFIX.length).split(";");
  if (asLength(length) > 0 && encoding === (headers.get("content-encoding") ?? "") && !headers.has("content-length")) {
    headers.delete("transfer-encoding");
    headers.set("content-length", length!);
  }
  return headers;
}

function valuesOf(raw: RawFields, name: string): string[] {
  const list = Array.isArray(raw) ? raw : Object.entries(raw ?? {}).flat();
  return list
    .filter((_, i) => i % 2 === 1 && String(list[i - 1]).toLowerCase() === name)
    .flat()
    .map(String);
}
