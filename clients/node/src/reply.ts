import type { IncomingMessage, OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";
import { type Audience, audienceBehind } from "./audience.js";
import type { Client } from "./client.js";
import { asLength, HEADER, LENGTH_HEADER, STREAM_HEADER, WRITTEN_HEADER } from "./fields.js";
import { type Flow, flows } from "./flow.js";
import type { Token } from "./token.js";

/** How much of a response waits for the handler's end, so that its header has the whole flow. */
const HELD_BYTES = 1 << 20;
/** How long a document waits. A handler may be waiting for its caller to act on the first part. */
const HELD_DOCUMENT_MS = 1000;

type GivenHeaders = OutgoingHttpHeaders | OutgoingHttpHeader[];
type Trailers = OutgoingHttpHeaders | [string, string][];
type Method = (...args: unknown[]) => unknown;

/** Holds a response's header back until it must leave, and adds the token then. */
export class Reply {
  readonly #caller: Audience;
  /** The handler has called writeHead. */
  #begun = false;
  /** Set once the header is to leave: whether the handler may write more after that. */
  #streaming: boolean | undefined;
  /** What the header carried, once it has left. */
  #sent: Token | undefined;
  /** The header told the caller to wait for the trailer. */
  #open = false;
  /** It relays a stream whose trailer does not come to the flow, so only that trailer can end it. */
  #bypassed = false;
  /** The writes that wait for the header. */
  #held: (() => unknown)[] = [];
  /** The body's bytes until the header is to leave. */
  #written = 0;
  #timer: NodeJS.Timeout | undefined;
  #trailers: Trailers = {};

  constructor(
    private readonly rove: Client,
    private readonly flow: Flow,
    private readonly request: IncomingMessage,
    private readonly response: ServerResponse,
  ) {
    this.#caller = audienceBehind(request);
  }

  install(): void {
    const { response } = this;
    this.#wrap("writeHead", (writeHead, [status, ...rest]) => {
      if (this.#sent) return writeHead(status, ...rest); // throws
      this.#takeHead(status as number, rest as (string | GivenHeaders | undefined)[]);
      if (this.#streaming === undefined) return response;
      this.#stamp();
      return writeHead(status);
    });
    this.#wrap("write", (write, args) => {
      if (this.#streaming !== undefined) return write(...args);
      const bytes = bytesOf(args);
      this.#written += bytes ?? 0;
      if (bytes === undefined || this.#isWhole() || Math.max(this.#written, this.#length()) > HELD_BYTES) {
        this.#release(!this.#isWhole());
        return write(...args);
      }
      const [chunk, ...rest] = args;
      const kept = chunk instanceof Uint8Array ? Buffer.from(chunk) : chunk; // the handler may fill its buffer again
      this.#held.push(() => write(kept, ...rest));
      this.#releaseLater(args.some((arg) => typeof arg === "function"));
      return true;
    });
    // Compression middleware adds `flush`, which must find the writes that came before it.
    for (const name of ["flushHeaders", "flush"].filter((method) => method in response)) {
      this.#wrap(name, (flush, args) => {
        this.#release(!this.#isWhole());
        return flush(...args);
      });
    }
    this.#wrap("addTrailers", (addTrailers, [given]) => {
      this.#trailers = given as Trailers;
      return addTrailers(given);
    });
    this.#wrap("end", (end, args) => {
      if (this.#sent) this.#addTrailer(this.#sent);
      else this.#written += bytesOf(args) ?? 0;
      this.#release(false);
      return end(...args);
    });
    Object.defineProperty(response, "headersSent", {
      get: () => this.#sent !== undefined || (this.#streaming === undefined && (this.#begun || this.#held.length > 0)),
      configurable: true,
    });
  }

  #wrap(name: string, wrapper: (inner: Method, args: unknown[]) => unknown): void {
    const methods = this.response as unknown as Record<string, Method>;
    const inner = methods[name]!.bind(this.response);
    methods[name] = (...args) => wrapper(inner, args);
  }

  /** Does what writeHead does, short of fixing the header's text. */
  #takeHead(status: number, rest: (string | GivenHeaders | undefined)[]): void {
    const { response } = this;
    this.#begun = true;
    response.statusCode = status;
    for (const given of rest) {
      if (typeof given === "string") response.statusMessage = given;
      else if (Array.isArray(given)) {
        const list = given.every(Array.isArray) ? given.flat() : given;
        for (let i = 0; i < list.length; i += 2) response.removeHeader(String(list[i]));
        for (let i = 0; i < list.length; i += 2) response.appendHeader(String(list[i]), list[i + 1] as string);
      } else for (const [name, value] of Object.entries(given ?? {})) response.setHeader(name, value!);
    }
  }

  #length(): number {
    return asLength(this.response.getHeader("content-length"));
  }

  #isWhole(): boolean {
    return this.response.hasHeader("content-length") && this.#written >= this.#length();
  }

  /** A document has a stated length, or is relayed from an origin that had finished it. */
  #isDocument(): boolean {
    const { response } = this;
    const finished = response.getHeader(STREAM_HEADER) === "open" ? 0 : asLength(response.getHeader(WRITTEN_HEADER));
    const length = this.#length() || finished;
    return length > 0 && length <= HELD_BYTES && this.#written <= length;
  }

  /** A stream waits for this turn of the event loop, as it would in Node. So does a write whose callback is awaited. */
  #releaseLater(awaited: boolean): void {
    const release = (): void => {
      try {
        this.#release(true);
      } catch (error) {
        this.response.destroy(error as Error); // such as a bad status; thrown from here, it would end the process
      }
    };
    if (awaited || !this.#isDocument()) process.nextTick(release);
    else this.#timer ??= setTimeout(release, HELD_DOCUMENT_MS);
  }

  /** Lets the header leave with the next write, which has Node call writeHead. */
  #release(streaming: boolean): void {
    clearTimeout(this.#timer);
    this.#streaming ??= streaming;
    for (const write of this.#held.splice(0)) write();
  }

  #stamp(): void {
    const { rove, flow, request, response } = this;
    const relayed = rove.parse(response.getHeader(HEADER) as string | string[] | undefined);
    const accepted = request.headers[STREAM_HEADER] === "accept";
    this.#bypassed = response.getHeader(STREAM_HEADER) === "open" && !flow.streamed;
    this.#open = !!this.#streaming || this.#bypassed;
    for (const name of [HEADER, STREAM_HEADER, WRITTEN_HEADER]) response.removeHeader(name);
    this.#sent = flows.run(flow, () => rove.past());
    if (this.#open) {
      this.#sent = flow.token; // without the flow's doubt, since the caller doubts it until the trailer comes
      response.setHeader(STREAM_HEADER, "open");
      if (accepted) this.#moveLength();
    } else if (accepted && this.#written > 0) response.setHeader(WRITTEN_HEADER, this.#written);
    const others = Object.entries(response.getHeaders()).flatMap(([name, values]) =>
      [values].flat().map((value) => `${name}: ${value}\r\n`),
    );
    const text = rove.replyHeader(relayed.join(this.#sent), this.#caller, others.join("").length);
    if (text) response.setHeader(HEADER, text);
  }

  /** Makes room for a trailer. */
  #moveLength(): void {
    const { request, response } = this;
    if (this.#length() === 0 || request.httpVersion !== "1.1" || request.method === "HEAD") return;
    response.setHeader(LENGTH_HEADER, this.#length());
    response.removeHeader("content-length");
  }

  /** Keeps the handler's own trailers, and joins any token that it has copied there. */
  #addTrailer(sent: Token): void {
    const { rove } = this;
    const listed = Array.isArray(this.#trailers);
    const given = (listed ? this.#trailers : Object.entries(this.#trailers)) as [string, string][];
    const isToken = ([name]: [string, string]): boolean => name.toLowerCase() === HEADER;
    const relayed = rove.parse(given.filter(isToken).flatMap(([, text]) => text));
    const late = flows.run(this.flow, () => rove.past()).since(sent);
    const text = rove.replyHeader(relayed.join(late), this.#caller, 0);
    const trailers = given.filter((field) => !isToken(field));
    if (text) trailers.push([HEADER, text]);
    if (this.#open && !this.#bypassed) trailers.push([STREAM_HEADER, "end"]);
    this.response.addTrailers(listed ? trailers : Object.fromEntries(trailers));
  }
}

/** The size of the chunk in the arguments of `write` or `end`, if they have one. */
function bytesOf([chunk, encoding]: unknown[]): number | undefined {
  if (typeof chunk !== "string" && !(chunk instanceof Uint8Array)) return undefined;
  return Buffer.byteLength(chunk, typeof encoding === "string" ? (encoding as BufferEncoding) : undefined);
}
