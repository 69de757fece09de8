import { type IncomingMessage, ServerResponse, STATUS_CODES, validateHeaderName, validateHeaderValue } from "node:http";
import { audienceBehind } from "./audience.js";
import type { Call } from "./call.js";
import type { Client } from "./client.js";
import { isUnread } from "./clock.js";
import {
  digestOf,
  entriesOf,
  fieldsOf,
  HEADER,
  KEEPS,
  NOTE_HEADER,
  sizeOf,
  SHARED_MARK,
  STREAM_HEADER,
} from "./fields.js";
import { type Flow, flows, inFlow } from "./flow.js";
import { Token } from "./token.js";

/** What a gateway may have copied of the origin's fields. */
const OWN_FIELDS = [HEADER, NOTE_HEADER, STREAM_HEADER];
/** The methods that fail once `writeHead` has been called. */
const SETTERS = ["setHeader", "setHeaders", "appendHeader", "removeHeader"];

type Method = (...args: unknown[]) => unknown;

/** Adds a token to a response's header. If the handler may write after that, it also counts the body's bytes. */
export class Reply {
  /** The handler is in `end`, so the header has all that the body can tell. */
  #ending = false;
  /** The size of the write that is sending the header, unless a layer may change what becomes of it. */
  #firstBytes = -1;
  #stamped = false;
  /** No layer outside has wrapped the response. */
  #bare = false;
  #call: Call | undefined;
  /** Does the `writeHead` that was put off. */
  #putOff: (() => unknown) | undefined;
  readonly #wrappers = new Map<string, Method>();
  /** The other flows that have written the response, each with its `changes` then. */
  readonly #writers = new WeakMap<Flow, number>();

  constructor(
    private readonly rove: Client,
    private readonly flow: Flow,
    private readonly received: Token,
    private readonly request: IncomingMessage,
    private readonly response: ServerResponse,
  ) {}

  install(): void {
    const { request, response } = this;
    this.#bare = (["writeHead", "write", "end"] as const).every((m) => response[m] === ServerResponse.prototype[m]);
    let writing = false;
    this.#wrap("writeHead", (writeHead, args) => {
      if (this.#stamped || response.headersSent) return writeHead(...args);
      const stampAndWrite = (given: unknown[]): unknown => {
        const result = writeHead(...this.#stamp(given));
        this.#stamped = true;
        return result;
      };
      return this.#bare && !writing && this.#mayPutOff(args)
        ? this.#putHeadOff(args, stampAndWrite)
        : stampAndWrite(args);
    });
    for (const name of ["write", "end", "flushHeaders"]) {
      this.#wrap(name, (inner, args) => {
        const outermost = !writing;
        try {
          writing = true;
          // Over HTTP/2, an `end` with no body does not call `writeHead`.
          if (name === "end" && request.httpVersionMajor === 2 && !response.headersSent) this.#stampAlone();
          const result = inner(...args);
          if (outermost) this.#call?.add(this.#newsOfWriter());
          if (outermost) this.#call?.wrote(bytesOf(args));
          if (name === "end") this.#call?.end();
          return result;
        } catch (error) {
          if (outermost) [this.#ending, this.#firstBytes] = [false, -1];
          throw error;
        } finally {
          writing = !outermost;
        }
      });
    }
  }

  #wrap(name: string, wrapper: (inner: Method, args: unknown[]) => unknown): void {
    const methods = this.response as unknown as Record<string, Method | undefined>;
    const inner = methods[name]?.bind(this.response);
    if (!inner) return;
    methods[name] = (...args) => {
      const writeHead = this.#putOff;
      this.#putOff = undefined;
      this.#ending ||= name === "end";
      if (name === "write" && this.#bare && !this.#stamped) this.#firstBytes = bytesOf(args);
      writeHead?.();
      return wrapper(inner, args);
    };
    this.#wrappers.set(name, methods[name]);
  }

  /** Whether no other layer can see when `writeHead` runs, and it would do nothing but fix the header's text. */
  #mayPutOff([status, ...rest]: unknown[]): boolean {
    const { response } = this;
    const [message, fields] = typeof rest[0] === "string" ? rest : [response.statusMessage, rest[1] ?? rest[0]];
    const usual = Number.isInteger(status) && (status as number) >= 200 && (status as number) <= 999;
    if (!usual || Array.isArray(fields) || response.hasHeader("trailer")) return false;
    if ([...this.#wrappers].some(([name, wrapper]) => Reflect.get(response, name) !== wrapper)) return false;
    try {
      validateHeaderValue("status", String(message));
      return entriesOf(fields as object).every(([name, value]) => {
        validateHeaderName(name);
        validateHeaderValue(name, value as string);
        return !/^(trailer|expect)$/i.test(name);
      });
    } catch {
      return false; // Node.js throws its own error
    }
  }

  /**
   * Node.js sends a header only with the first write, but fixes its text in `writeHead`. Doing that at the write
   * spares `writeHead(200).end(body)` a reference. Any call that could tell the difference does it first.
   */
  #putHeadOff([status, ...rest]: unknown[], writeHead: (args: unknown[]) => unknown): ServerResponse {
    const { response } = this;
    const message = typeof rest[0] === "string" ? (rest.shift() as string) : response.statusMessage;
    const entries = entriesOf((rest[1] ?? rest[0]) as object).map(([name, v]) => [name, Array.isArray(v) ? [...v] : v]);
    if (response.getHeaderNames().length > 0)
      for (const [name, v] of entries) response.setHeader(name as string, v as string);
    response.statusCode = status as number;
    response.statusMessage = message || (STATUS_CODES[status as number] ?? "unknown");
    const args = [status, response.statusMessage, Object.fromEntries(entries)];
    for (const name of SETTERS) this.#wrap(name, (inner, given) => inner(...given));
    Object.defineProperty(response, "headersSent", { value: true, configurable: true });
    this.#putOff = () => Reflect.deleteProperty(response, "headersSent") && writeHead(args);
    return response;
  }

  /** The past of the current flow, if it writes for the handler, as with a long poll. */
  #newsOfWriter(): Token {
    const writer = flows.getStore();
    if (!writer || this.flow.hears(writer)) return Token.empty;
    if (this.#stamped && this.#writers.get(writer) === writer.changes) return writer.arriving;
    this.#writers.set(writer, writer.changes);
    return writer.request === this.received ? writer.token.beyond(this.received) : this.rove.past();
  }

  #stampAlone(): void {
    this.#stamp([]);
    this.#stamped = true;
  }

  /** Gives the arguments of `writeHead` with rove's fields, in the form that they had. */
  #stamp(args: unknown[]): unknown[] {
    const { response } = this;
    const at = typeof args[1] === "string" || args[2] != null ? 2 : 1;
    const given = args[at] as object | null | undefined;
    const all = [...entriesOf(response.getHeaders()), ...entriesOf(given)];
    for (const name of OWN_FIELDS) response.removeHeader(name);
    const written = this.#newsOfWriter();
    const own = inFlow(this.flow, () => this.#fieldsBeside(all, args[0], written));
    const isReplaced = ([name]: [string, unknown]): boolean => own.some(([n]) => n === String(name).toLowerCase());
    const entries = [...entriesOf(given).filter((entry) => !isOwn(entry) && !isReplaced(entry)), ...own];
    if (!given) for (const [name, value] of own) response.setHeader(name, value);
    else if (!Array.isArray(given)) return args.with(at, Object.fromEntries(entries));
    else if (Array.isArray(given[0])) return args.with(at, entries);
    else if (given.length % 2 === 0) return args.with(at, entries.flat());
    return args;
  }

  #fieldsBeside(all: [string, unknown][], status: unknown, written: Token): [string, string][] {
    const { rove, flow, received, request, response } = this;
    const [copied, stream] = [fieldsOf(all), String(request.headers[STREAM_HEADER] ?? "")];
    const relayed = rove.receive(copied(HEADER)).beyond(received);
    flow.absorb(relayed, rove);
    // A response with no body leaves only at its end, whatever is written.
    const hasBody = request.method !== "HEAD" && status !== 204 && status !== 304;
    const filled = hasBody && this.#firstBytes > 0 && copied("content-length") === String(this.#firstBytes);
    const whole = this.#ending || (filled && !copied("transfer-encoding"));
    if (!whole && !this.#call && !response.destroyed) {
      const call = (this.#call = rove.openCall());
      let over = false;
      response.once("close", () => [(over = true), call.end()]);
      const refs = relayed.refs.filter((id) => isUnread(id) && !flow.hasRead(id));
      call.relays = refs.find(({ source }) => digestOf(source) === copied(NOTE_HEADER))?.source;
      if (copied(NOTE_HEADER) && refs.length > 0) flow.hold({ refs, isOver: () => over || response.writableEnded });
    }
    // A cache may give the response to anyone, so it depends on who has asked only if it says so in Vary.
    const cacheable = request.method === "GET" || request.method === "HEAD";
    const keeps = stream.startsWith(KEEPS);
    const echoes = !keeps && !!request.headers[HEADER]; // this caller may put nothing back
    const to = cacheable && !rove.lacksSecret && !echoes ? "anyone" : audienceBehind(request);
    const varies = cacheable && (echoes || to === "insiders") && copied("vary") !== "*"; // nginx heeds only a bare star
    const past = rove.gainsOf(flow).join(written, echoes ? received : Token.empty);
    const others = all.filter((entry) => !isOwn(entry));
    const mark = cacheable && !echoes && to === "anyone" ? SHARED_MARK : "";
    const fields: [string, string][] = [
      [HEADER, (rove.replyHeader(past, to, sizeOf(others) + mark.length, this.#call) || mark.slice(1)) + mark],
      [NOTE_HEADER, this.#call ? digestOf(this.#call.source) : ""],
      [STREAM_HEADER, "whole"],
      ["vary", varies ? [copied("vary"), "Rove-Context, Rove-Stream"].filter(Boolean).join(", ") : ""],
    ];
    return fields.filter(([, value]) => value);
  }
}

function isOwn([name]: [string, unknown]): boolean {
  return OWN_FIELDS.includes(String(name).toLowerCase());
}

/** The size of the chunk in the arguments of `write` or `end`. */
function bytesOf([chunk, encoding]: unknown[]): number {
  if (typeof chunk !== "string" && !(chunk instanceof Uint8Array)) return 0;
  return Buffer.byteLength(chunk, typeof encoding === "string" ? (encoding as BufferEncoding) : undefined);
}
