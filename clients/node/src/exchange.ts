import { randomUUID } from "node:crypto";
import { subscribe } from "node:diagnostics_channel";
import { isReadable, type Readable } from "node:stream";
import type { Call } from "./call.js";
import type { Client } from "./client.js";
import { type Fields, fieldsOf, HEADER, KEEPS, NOTE_HEADER, STREAM_HEADER } from "./fields.js";
import { flows, inFlow } from "./flow.js";
import { Token } from "./token.js";

/** The methods that read a whole body, beside `arrayBuffer`. */
const READERS = ["blob", "bytes", "formData", "json", "text"];

/**
 * What comes back for one request. `fetch` does not show the attempts that a dispatcher retries, but undici publishes
 * them. It does so in the async context of whichever call last used the connection, so a request is known only by the
 * name that it carries in a field.
 */
export class Exchange {
  static readonly #named = new Map<string, WeakRef<Exchange>>();
  static readonly #names = new FinalizationRegistry<string>((name) => Exchange.#named.delete(name));
  static #watching = false;

  readonly name = `${KEEPS} ${randomUUID()}`;
  readonly #flow = flows.getStore();
  /** The token in the latest header. */
  #text = "";
  #lost = false;
  /** The response's body, once `fetch` has returned. If a dispatcher resumes it, its length says nothing of either call. */
  #body: { stream: unknown; resumed?: boolean } | undefined;

  constructor(
    private readonly rove: Client,
    private readonly url: URL,
    private readonly upload: Call | undefined,
  ) {
    if (!Exchange.#watching) subscribe("undici:request:headers", (message) => Exchange.#onAttempt(message));
    Exchange.#watching = true;
    Exchange.#named.set(this.name, new WeakRef(this));
    Exchange.#names.register(this, this.name);
  }

  static #onAttempt(message: unknown): void {
    const { request, response } = message as Record<"request" | "response", { headers: object; statusCode?: number }>;
    const exchange = Exchange.#named.get(fieldsOf(request.headers)(STREAM_HEADER))?.deref();
    if (exchange) exchange.#take(fieldsOf(response.headers), response.statusCode);
  }

  #take(field: Fields, status = 0): void {
    const { rove, upload } = this;
    const [text, note] = [field(HEADER), field(NOTE_HEADER)];
    if (this.#body) this.#body.resumed = true;
    const isNew = !!text && text !== this.#text;
    let token = isNew ? rove.receive(text) : Token.empty;
    const stamped = !!(field(STREAM_HEADER) || text);
    if (status >= 200 && rove.hosts.mayBeReplaced(this.url, stamped, this.#flow ? status : 0) && !this.#lost) {
      this.#lost = true;
      const cause =
        `an answer from ${this.url.host} has passed no middleware, so a handler's events may be missing; ` +
        "put rove's handler outermost, or list a service that has no events in ROVE_UNINSTRUMENTED";
      inFlow(this.#flow, () => this.#lose(cause));
    }
    if (!isNew) return;
    this.#text = text;
    if (upload) token = token.map((ids) => ids.filter(({ source }) => source !== upload.source));
    inFlow(this.#flow, () => {
      rove.follow(token);
      if (note) rove.expect(this, token, note, () => !!this.#body && !isReadable(this.#body.stream as Readable));
    });
  }

  #lose(cause: string): void {
    this.rove.lose(cause, this.rove.lostAt(this.url.host));
  }

  /** Says that the request has baggage, whose sender doubts an answer with no report. */
  expectNoStamp(): void {
    this.#lost = true;
  }

  answered(response: Response): Response {
    const field: Fields = (name) => response.headers.get(name) ?? "";
    this.#take(field, response.status);
    this.#body = { stream: field(NOTE_HEADER) ? response.body : null };
    return field(NOTE_HEADER) ? this.#counted(response) : response;
  }

  failed(error: unknown): void {
    this.#body = { stream: null };
    const code = (error as { cause?: { code?: unknown } } | undefined)?.cause?.code;
    if (code === "UND_ERR_HEADERS_OVERFLOW" || String(code).startsWith("HPE_")) {
      this.#lose(`an answer could not be read: ${code}`);
    }
  }

  /** Has the flow that reads the whole body of a response, or of its clone, say so. */
  #counted(response: Response): Response {
    this.rove.alias(response, this, () => !this.#body!.resumed);
    const [read, clone] = [response.arrayBuffer.bind(response), response.clone.bind(response)];
    const arrayBuffer = async (): Promise<ArrayBuffer> => {
      const bytes = await read();
      this.rove.finished(response, bytes.byteLength);
      return bytes;
    };
    // The other methods do not say how many bytes they have read, so they get them from a response that has them all.
    const readers = READERS.filter((name) => name in response).map((name) => [
      name,
      async () => {
        const whole = new (response.constructor as typeof Response)(await arrayBuffer(), { headers: response.headers });
        return whole[name as "text"]();
      },
    ]);
    for (const [name, value] of [["arrayBuffer", arrayBuffer], ["clone", () => this.#counted(clone())], ...readers]) {
      Object.defineProperty(response, name as string, { value, configurable: true, writable: true });
    }
    return response;
  }
}
