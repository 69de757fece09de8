import type { IncomingMessage, OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";
import { type Audience, audienceBehind } from "./audience.js";
import type { Client } from "./client.js";
import { type Flow, flows } from "./flow.js";
import type { Token } from "./token.js";

/** The HTTP header that carries a token, in requests and in responses. */
export const HEADER = "rove-context";
/** Is "open" in the header of a response whose handler may emit between its writes, and "end" in its trailer. */
export const STREAM_HEADER = "rove-stream";

/**
 * Wraps a `node:http` handler, so that it runs in a flow that follows the caller's events. The response carries
 * that flow back, and if it is streamed, also in a trailer.
 * For Express: `app.use(handler(rove, (_req, _res, next) => next()))`.
 */
export function handler<Req extends IncomingMessage, Res extends ServerResponse, Rest extends unknown[], T>(
  rove: Client,
  handle: (request: Req, response: Res, ...rest: Rest) => T,
): (request: Req, response: Res, ...rest: Rest) => T {
  return (request, response, ...rest) =>
    rove.import(request.headers[HEADER], () => {
      const flow = flows.getStore()!;
      // Listeners such as request.on("end") would otherwise run outside the flow, and lose the caller's past.
      for (const emitter of [request, response] as NodeJS.EventEmitter[]) {
        const emit = emitter.emit.bind(emitter);
        emitter.emit = (...args) => flows.run(flow, emit, ...args);
      }
      new Reply(rove, flow, response, audienceBehind(request)).install();
      return handle(request, response, ...rest);
    });
}

type GivenHeaders = OutgoingHttpHeaders | OutgoingHttpHeader[];
type Method = (...args: unknown[]) => unknown;

/** Holds a response's header back until it must leave, and adds the token then. */
class Reply {
  /** The handler has called writeHead. */
  #begun = false;
  /** Set once the header is to leave: whether the handler may write more after that. */
  #streaming: boolean | undefined;
  /** What the header carried, once it has left. */
  #sent: Token | undefined;
  #open = false;
  /** The first write, until the end of its turn of the event loop. Node would not send it sooner. */
  #held: (() => unknown) | undefined;
  #trailers: OutgoingHttpHeaders | [string, string][] = {};

  constructor(
    private readonly rove: Client,
    private readonly flow: Flow,
    private readonly response: ServerResponse,
    private readonly caller: Audience,
  ) {}

  install(): void {
    const { response } = this;
    // Writes of a stated length are a document, such as a file.
    const unsized = (): boolean => !response.hasHeader("content-length");
    this.#wrap("writeHead", (writeHead, [status, ...rest]) => {
      if (this.#sent) return writeHead(status, ...rest); // throws
      this.#takeHead(status as number, rest as (string | GivenHeaders | undefined)[]);
      if (this.#streaming === undefined) return response;
      this.#stamp();
      return writeHead(status);
    });
    this.#wrap("write", (write, args) => {
      const [chunk] = args;
      const small =
        (typeof chunk === "string" || chunk instanceof Uint8Array) && chunk.length < response.writableHighWaterMark;
      if (this.#streaming !== undefined || this.#held || !small) {
        this.#release(unsized());
        return write(...args);
      }
      this.#held = () => write(...args);
      process.nextTick(() => {
        try {
          this.#release(unsized());
        } catch (error) {
          response.destroy(error as Error); // such as a bad status; thrown from here, it would end the process
        }
      });
      return true;
    });
    this.#wrap("flushHeaders", (flushHeaders) => {
      this.#release(true);
      return flushHeaders();
    });
    this.#wrap("addTrailers", (addTrailers, [given]) => {
      this.#trailers = given as OutgoingHttpHeaders | [string, string][];
      return addTrailers(given);
    });
    this.#wrap("end", (end, args) => {
      if (this.#sent) this.#addTrailer(this.#sent);
      this.#release(false);
      return end(...args);
    });
    Object.defineProperty(response, "headersSent", {
      get: () => this.#sent !== undefined || (this.#streaming === undefined && (this.#begun || !!this.#held)),
      configurable: true,
    });
  }

  #wrap(name: keyof ServerResponse, wrapper: (inner: Method, args: unknown[]) => unknown): void {
    const methods = this.response as unknown as Record<typeof name, Method>;
    const inner = methods[name].bind(this.response);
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

  /** Lets the header leave with the next write, which has Node call writeHead. */
  #release(streaming: boolean): void {
    const held = this.#held;
    this.#streaming ??= streaming;
    this.#held = undefined;
    held?.();
  }

  #stamp(): void {
    const { rove, response } = this;
    // A proxy streams whatever it copies. The origin has said whether that is a stream, and only it can end one.
    const relayed = response.getHeader(HEADER) as string | string[] | undefined;
    this.#open = !!this.#streaming && ![HEADER, STREAM_HEADER].some((name) => response.hasHeader(name));
    if (this.#open) response.setHeader(STREAM_HEADER, "open");
    this.#sent = flows.run(this.flow, () => rove.past());
    response.removeHeader(HEADER);
    const others = Object.entries(response.getHeaders()).flatMap(([name, values]) =>
      [values].flat().map((value) => `${name}: ${value}\r\n`),
    );
    const text = rove.replyHeader(rove.parse(relayed).join(this.#sent), this.caller, others.join("").length);
    if (text) response.setHeader(HEADER, text);
  }

  #addTrailer(sent: Token): void {
    const { rove } = this;
    const late = flows.run(this.flow, () => rove.past()).since(sent);
    const text = rove.replyHeader(late, this.caller, 0);
    const ours = { ...(text && { [HEADER]: text }), ...(this.#open && { [STREAM_HEADER]: "end" }) };
    if (!text && !this.#open) return;
    const theirs = this.#trailers;
    this.response.addTrailers(Array.isArray(theirs) ? [...theirs, ...Object.entries(ours)] : { ...theirs, ...ours });
  }
}
