import { ReadStream, statSync } from "node:fs";
import type {
  ClientRequest,
  IncomingMessage,
  OutgoingHttpHeader,
  OutgoingHttpHeaders,
  ServerResponse,
} from "node:http";
import { type Audience, audienceBehind } from "./audience.js";
import type { Client } from "./client.js";
import {
  asLength,
  putsBack,
  takeCallHost,
  DOUBT_HEADER,
  HEADER,
  LENGTH_HEADER,
  LENGTH_PREFIX,
  STREAM_HEADER,
  TAKEN_HEADER,
} from "./fields.js";
import { type Flow, flows } from "./flow.js";
import { Token } from "./token.js";

/** How much of a response waits for the handler's end, so that its header has the whole flow. */
const HELD_BYTES = 1 << 20;
/** How long a document waits. A handler may be waiting for its caller to act on the first part. */
const HELD_DOCUMENT_MS = 1000;

/** What a gateway may have copied of the origin's fields. The last two are of older clients. */
const OWN_FIELDS = [HEADER, STREAM_HEADER, DOUBT_HEADER, TAKEN_HEADER, "rove-length", "rove-written"];

/** The responses that have passed a `handler`. */
const served = new WeakSet<ServerResponse>();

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
  /** The token that the handler has copied from an origin's response. */
  #relayed = Token.empty;
  /** The header told the caller to wait for the trailer. */
  #open = false;
  /** It relays a stream whose trailer does not come to the flow, so the handler has to copy that too. */
  #bypassed = false;
  /** No other `handler` is outside this one. */
  readonly #outermost: boolean;
  /** The request came through a gateway that may copy any field. */
  readonly #copiedBlindly: boolean;
  /** The handler's own Content-Length, before any outer layer has seen a write. */
  #stated: number | undefined;
  /** The length that was moved to make room for a trailer, or 0. */
  #moved = 0;
  /** What the socket had taken before the response. */
  #socketBytes = 0;
  /** The handler has called end. */
  #ending = false;
  /** The writes that wait for the header. */
  #held: (() => unknown)[] = [];
  #written = 0;
  #timer: NodeJS.Timeout | undefined;
  #trailers: Trailers = {};

  constructor(
    private readonly rove: Client,
    private readonly flow: Flow,
    private readonly received: Token,
    private readonly request: IncomingMessage,
    private readonly response: ServerResponse,
  ) {
    this.#caller = audienceBehind(request);
    this.#copiedBlindly = takeCallHost(request);
    this.#outermost = !served.has(response);
    served.add(response);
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
      const [bytes, before] = [bytesOf(args), this.#written];
      this.#written += bytes ?? 0;
      if (this.#streaming !== undefined) {
        this.#endLater();
        return write(...args);
      }
      // A gateway's last bytes come just before the trailer that ends its doubt.
      if (bytes === undefined || (this.#isWhole() && !this.flow.inDoubt) || before > HELD_BYTES) {
        this.#release(!this.#isWhole());
        return write(...args);
      }
      const [chunk, ...rest] = args;
      const kept = chunk instanceof Uint8Array ? Buffer.from(chunk) : chunk; // the handler may fill its buffer again
      this.#held.push(() => write(kept, ...rest));
      this.#releaseLater(args.some((arg) => typeof arg === "function"));
      return true;
    });
    // A stored file that fills the stated length tells of no later event.
    response.once("pipe", (source) => {
      const left = this.#length() - this.#written;
      if (this.#streaming === undefined && left > HELD_BYTES && storedSize(source) === left) this.#release(false);
    });
    // Compression middleware adds `flush`, which must find the writes that came before it.
    for (const name of ["flushHeaders", "flush"].filter((method) => method in response)) {
      this.#wrap(name, (flush, args) => {
        this.#restamp();
        this.#release(!this.#isWhole());
        return flush(...args);
      });
    }
    this.#wrap("addTrailers", (addTrailers, [given]) => {
      this.#trailers = given as Trailers;
      return addTrailers(given);
    });
    this.#wrap("end", (end, args) => {
      if (this.#ending) return end(...args);
      this.#ending = true;
      this.#restamp();
      this.#release(false);
      clearTimeout(this.#timer);
      const written = this.#written + (bytesOf(args) ?? 0);
      if (this.#moved && written !== this.#moved) return response.destroy(); // the caller could not tell otherwise
      this.#addTrailer();
      // Node states the length, and so drops trailers, only if the handler has left writeHead to it.
      if (this.#begun && !this.#sent && this.#givenTrailers.length > 0) response.writeHead(response.statusCode);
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
    const { request, response } = this;
    if (request.method === "HEAD" || response.statusCode === 204 || response.statusCode === 304) return true;
    return response.hasHeader("content-length") && this.#written >= this.#length();
  }

  /** A document has a stated length, or is relayed from an origin that had finished it. */
  #isDocument(): boolean {
    const relaysAll = this.response.getHeader(STREAM_HEADER) === "whole";
    return (this.#length() > 0 || relaysAll) && Math.max(this.#length(), this.#written) <= HELD_BYTES;
  }

  /** With its length moved, a response is not complete until it ends, however long its handler goes on working. */
  #endLater(): void {
    if (this.#moved && this.#written >= this.#moved && !this.#ending) {
      clearTimeout(this.#timer);
      this.#timer = setTimeout(() => this.#endOnTheWire(), HELD_DOCUMENT_MS);
    }
  }

  /** Writes the last chunk, once no outer layer holds more. The response stays open for the handler to end. */
  #endOnTheWire(): void {
    const { request, response } = this;
    const { socket, chunkedEncoding, writableCorked } = response;
    if (!request.socket.writable || !chunkedEncoding || this.#written !== this.#moved) return;
    if (!socket || writableCorked || socket.bytesWritten - this.#socketBytes < this.#moved) return this.#endLater();
    response.chunkedEncoding = false;
    const fields = this.#ownTrailers([]).map(([name, value]) => `${name}: ${value}\r\n`);
    socket.write(`0\r\n${fields.join("")}\r\n`);
  }

  /** A stream waits for this turn of the event loop, as it would in Node. So does a write whose callback is awaited. */
  #releaseLater(awaited: boolean): void {
    const release = (): void => {
      try {
        this.#release(!this.#isWhole());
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
    this.#stated ??= this.#length();
    for (const write of this.#held.splice(0)) write();
  }

  #stamp(): void {
    const { rove, flow, request, response } = this;
    this.#relayed = rove.receive(response.getHeader(HEADER) as string | string[] | undefined);
    this.#bypassed =
      response.getHeader(STREAM_HEADER) === "open" && !flow.takes(String(response.getHeader(TAKEN_HEADER)));
    if (this.#ending) this.#relayed = this.#relayed.join(this.#copiedTrailer());
    this.#open = !this.#ending && (!!this.#streaming || this.#bypassed);
    this.#bypassed &&= this.#open;
    const doubt = flow.inDoubt || (this.#bypassed && response.hasHeader(DOUBT_HEADER));
    for (const name of OWN_FIELDS) response.removeHeader(name);
    if (String(response.getHeader(LENGTH_HEADER)).startsWith(LENGTH_PREFIX)) response.removeHeader(LENGTH_HEADER);
    this.#sent = flows.run(flow, () => (this.#open ? rove.knownPast() : rove.past()));
    if (this.#open) {
      response.setHeader(STREAM_HEADER, "open");
      if (doubt) response.setHeader(DOUBT_HEADER, "1");
      this.#moveLength();
    } else if (request.headers[STREAM_HEADER]) response.setHeader(STREAM_HEADER, "whole");
    this.#setToken(this.#sent);
  }

  #setToken(own: Token): void {
    const { rove, request, response } = this;
    const past = this.#relayed.join(own);
    // A cache would give what the caller has sent to others. A lossy token may stand for more.
    const text = rove.replyHeader(
      putsBack(request) && !this.received.lossy ? past.since(this.received) : past,
      this.#caller,
      sizeOf(Object.entries(response.getHeaders())),
    );
    if (text) response.setHeader(HEADER, text);
  }

  /** Node fixes a header's text at the first write, but keeps it back if there is no body. So it can get a later token. */
  #restamp(): void {
    const { rove, flow } = this;
    const response = this.response as ServerResponse & { _header?: string | null; _headerSent?: boolean };
    const stored = response["_header"];
    if (!stored || response["_headerSent"] !== false || !this.#sent || this.#open) return;
    const past = flows.run(flow, () => rove.past());
    response["_header"] = null; // or no field could be set
    response.removeHeader(HEADER);
    this.#setToken(past);
    const lines = stored.split("\r\n").filter((line) => !line.toLowerCase().startsWith(`${HEADER}:`));
    if (response.hasHeader(HEADER)) lines.splice(1, 0, `${HEADER}: ${response.getHeader(HEADER)}`);
    response["_header"] = lines.join("\r\n");
  }

  /**
   * Makes room for a trailer, if the next hop can give the length back, or at least pass the trailer on. That happens
   * where Node fixes the header's text, since an outer layer that changes the body removes the length before then.
   */
  #moveLength(): void {
    const { request, response } = this;
    const asked =
      String(request.headers[STREAM_HEADER]).startsWith("call") && request.headers["te"]?.includes("trailers");
    if (!asked || !this.#outermost || request.httpVersion !== "1.1" || this.#length() === 0 || this.#isWhole()) return;
    if (this.#copiedBlindly || !("_storeHeader" in response)) return;
    this.#wrap("_storeHeader", (store, [statusLine, given]) => {
      if (this.#length() !== this.#stated) return store(statusLine, given);
      [this.#moved, this.#socketBytes] = [this.#length(), request.socket.bytesWritten];
      const moved = `${LENGTH_PREFIX}${this.#moved};${response.getHeader("content-encoding") ?? ""}`;
      const all = (response as unknown as ClientRequest).getRawHeaderNames(); // a response has it too
      const names = all.filter((name) => !/^(content-length|keep-alive)$/i.test(name));
      return store(statusLine, [...names.map((name) => [name, response.getHeader(name)]), [LENGTH_HEADER, moved]]);
    });
  }

  get #givenTrailers(): [string, string][] {
    return (Array.isArray(this.#trailers) ? this.#trailers : Object.entries(this.#trailers)) as [string, string][];
  }

  /** The token that the handler has copied into its trailers. It is lossy if the handler had to copy one, and did not. */
  #copiedTrailer(): Token {
    const values = (name: string): string[] =>
      this.#givenTrailers.filter(([given]) => given.toLowerCase() === name).flatMap(([, text]) => text);
    const token = this.rove.parse(values(HEADER));
    return this.#bypassed && !values(STREAM_HEADER).includes("end") ? token.join(Token.lost) : token;
  }

  /** The fields that bring what the header lacked. */
  #ownTrailers(others: [string, string][]): [string, string][] {
    const { rove } = this;
    const late = flows.run(this.flow, () => rove.past()).since(this.#sent!);
    const text = rove.replyTrailer(this.#copiedTrailer().join(late), this.#caller, sizeOf(others));
    const end: [string, string] = [STREAM_HEADER, "end"];
    return text ? [[HEADER, text], end] : [end];
  }

  /** The caller closes the connection and has asked for no trailer. node-fetch 3 would take one for a body cut short. */
  get #refusesTrailer(): boolean {
    const { connection, te, [STREAM_HEADER]: call } = this.request.headers;
    return this.#outermost && connection?.toLowerCase() === "close" && !te && !call;
  }

  /** Keeps the handler's own trailers, and adds rove's. */
  #addTrailer(): void {
    const trailers = this.#givenTrailers.filter(([name]) => !OWN_FIELDS.includes(name.toLowerCase()));
    if (this.#open && !this.#refusesTrailer) trailers.push(...this.#ownTrailers(trailers));
    const given = this.#trailers;
    this.response.addTrailers(Array.isArray(given) ? trailers : Object.fromEntries(trailers));
    this.#trailers = given; // the header may still need its token
  }
}

export function sizeOf(fields: [string, unknown][]): number {
  return fields.flatMap(([name, values]) => [values].flat().map((value) => `${name}: ${value}\r\n`)).join("").length;
}

/** The bytes that a stream will read from a file, and 0 for any other stream. */
function storedSize(source: unknown): number {
  if (!(source instanceof ReadStream) || source.bytesRead > 0) return 0;
  const { path, start = 0, end } = source as ReadStream & { start?: number; end: number };
  try {
    return Math.min(statSync(path).size, end + 1) - start;
  } catch {
    return 0; // the stream has no path, or reports the error itself
  }
}

/** The size of the chunk in the arguments of `write` or `end`, if they have one. */
function bytesOf([chunk, encoding]: unknown[]): number | undefined {
  if (typeof chunk !== "string" && !(chunk instanceof Uint8Array)) return undefined;
  return Buffer.byteLength(chunk, typeof encoding === "string" ? (encoding as BufferEncoding) : undefined);
}
