import { asName, type Attrs, toJSON } from "./attrs.js";
import type { Audience } from "./audience.js";
import { type Clock, forget, joinClocks } from "./clock.js";
import { flushAtExit, type Leaver, skipAtExit } from "./exit.js";
import { Flow, flows, MAX_FLOW_KEYS } from "./flow.js";
import { JOIN_TYPE, CLOSED, Ledger, type Receipt, type Stats } from "./ledger.js";
import { complete, type Options, RoveError, type Settings } from "./options.js";
import { Sender } from "./sender.js";
import { distinct, type Key, nameEachOther } from "./several.js";
import { NO_ORIGIN, Strays } from "./strays.js";
import { encode, type Fitted, isPlain, KEY_BUDGET } from "./text.js";
import { holdProcess } from "./timers.js";
import { Token } from "./token.js";
import { noteEvent, openReplies } from "./trail.js";
import { isUnopened, keepUnopened, MAX_UNOPENED_BYTES, UNOPENED_KEY, unopenedTexts } from "./unopened.js";

/** A token's text as it comes from a header, a message or a row. */
export type TokenText = string | readonly string[] | null | undefined;

const NO_FLOW = "there is no flow to hold it; run the work inside fork(), import() or handler()";

/** Fits the 8 KiB that common proxies allow a line of a request. */
const REQUEST_HEADER_BYTES = 7000;
/** Take half of that. Many servers allow 8 KiB for all headers, and no call may be refused for other work's keys. */
const HEADER_SUMMARY_KEYS = 500;
/** For all of a reply's headers. With its defaults nginx reads them into 4 KiB, or answers 502. */
const REPLY_HEADER_BYTES = 3500;
/** Holds one key's sealed token, however long the other headers are. */
const MIN_REPLY_TOKEN_BYTES = 192;

/** How long a process that has nothing else to do waits for its last events. */
const EXIT_TIMEOUT_MS = 10_000;

/** One process's writer of events. It keeps the process alive only to flush, which it does by itself at the end. */
export class Client {
  /** Spares a process the search for unopened tokens until it has had one. A token belongs to no client. */
  static #anyUnopened = false;

  readonly #settings: Settings;
  readonly #ledger: Ledger;
  readonly #sender: Sender;
  readonly #strays = new Strays((clock) => this.#ledger.isLatest(clock));
  /** A flush at exit has failed, so another would only hold the process again. */
  #stranded = false;
  readonly #leaver: Leaver = { flush: () => this.#flushAtExit(), warn: (cause) => this.#warnUnsent(cause) };

  /** Works whether or not a node is up, and throws only at bad options. */
  constructor(options: Options = {}) {
    this.#settings = complete(options);
    this.#ledger = new Ledger(this.#settings);
    this.#sender = new Sender(this.#ledger, this.#settings);
  }

  /**
   * Records an event that follows the key's events in the current flow, and this client's earlier ones, and adds
   * it to that flow. It copies the event into a buffer and returns: it never waits, and never throws.
   */
  emit(entity: string, key: string, type: string, attrs?: Attrs): Receipt {
    const current = flows.getStore();
    const flow = current ?? new Flow(Token.empty, NO_ORIGIN);
    const receipt = this.#emit(flow, entity, key, type, attrs);
    if (current) return receipt;
    const clock = flow.clock(asName(entity), asName(key));
    this.#strays.addEvent(clock);
    noteEvent(clock);
    return receipt;
  }

  /**
   * `emit` for something that happened to several keys at once. Each key gets an event in its own order, with
   * attributes that name them all: `{"order": "O1", "keys": {"order": ["O1"], "parcel": ["P1", "P2"]}}`. An entity
   * has an attribute of its own only if it has just one of the keys. Those in `attrs` win over these.
   */
  emitAll(keys: readonly Key[], type: string, attrs?: Attrs): Receipt[] {
    const [all, json] = [distinct(keys), toJSON(attrs)];
    const named = json instanceof Error ? attrs : nameEachOther(all, json);
    return all.map(([entity, key]) => this.emit(entity, key, type, named));
  }

  /** `emit` for code that keeps tokens itself. It ignores the current flow. */
  emitAfter(after: Token, entity: string, key: string, type: string, attrs?: Attrs): Receipt & { token: Token } {
    const flow = new Flow(after, { started: true, since: Strays.count, forked: false });
    return { ...this.#emit(flow, entity, key, type, attrs), token: flow.token };
  }

  #emit(flow: Flow, entity: string, key: string, type: string, attrs?: Attrs): Receipt {
    const json = toJSON(attrs); // first, since a toJSON method may itself emit
    const past = this.#strays.addToClock(this.#clockIn(flow, asName(entity), asName(key)), flow.origin);
    flow.client = this;
    if (flow.inDoubt) this.#forgot("an event follows a part of a streamed response, whose trailer has not come");
    const receipt = this.#ledger.emit(past, asName(type), json);
    if (!flow.advance(this.#after(past, receipt, type))) {
      this.#forgot(`one flow holds ${MAX_FLOW_KEYS} keys; give each unit of work its own, with fork()`);
    }
    return receipt;
  }

  /** A key's clock in a flow, with the flow's sealed texts if they can't be opened yet. */
  #clockIn(flow: Flow, entity: string, key: string): Clock {
    const unopened = Client.#anyUnopened ? flow.clock("", UNOPENED_KEY).latest.filter(isUnopened) : [];
    if (unopened.length > 0 && !this.#settings.sealer.awaitsSecret) flow.shorten((token) => this.#open(token));
    else if (unopenedTexts(unopened).length > 2 * MAX_UNOPENED_BYTES) {
      this.#forgot("a flow has too many sealed tokens that came before any node had answered");
      return forget(flow.clock(entity, key));
    } else if (unopened.length > 0) return joinClocks(flow.clock(entity, key), { latest: unopened, hint: 0 });
    return flow.clock(entity, key);
  }

  /** Replaces a token's unopened texts with what they say, once a node has answered. */
  #open(token: Token): Token {
    if (this.#settings.sealer.awaitsSecret) return token;
    const { rest, texts } = token.split();
    return texts ? this.parse(texts).join(rest) : token;
  }

  /** Schedules the sending of an event, and returns the clock in which it stands for its past. */
  #after(past: Clock, { source, seq }: Receipt, type = JOIN_TYPE): Clock {
    this.#sender.sendSoon(type);
    if (!this.#ledger.closed && !this.#stranded) flushAtExit(this.#leaver);
    return { entity: past.entity, key: past.key, latest: [{ source, seq }], hint: this.#ledger.node };
  }

  /** A token with the same past, in which a silent event stands for each key's clock that would pass 128 bytes. */
  narrow(given: Token): Token {
    const token = this.#open(given);
    const clocks = Array.from(token.clocks.values(), (clock) => {
      const wide =
        clock.latest.length > 1 && clock.key !== UNOPENED_KEY && encode([clock], false).text.length > KEY_BUDGET;
      return wide ? this.#after(clock, this.#ledger.join(clock)) : clock;
    });
    return Token.of(clocks, token.lossy);
  }

  /** The token that `export` writes: the current one, narrowed, and with any replies that came back outside a flow. */
  past(): Token {
    const known = this.knownPast();
    return flows.getStore()?.inDoubt ? known.join(Token.lost) : known;
  }

  /** `past` without the doubt about streams that are still being read, which may pass. */
  knownPast(): Token {
    const flow = flows.getStore();
    const origin = flow?.origin ?? NO_ORIGIN;
    flow?.shorten((token) => this.narrow(token));
    const known = this.#strays.addToToken(flow?.token ?? Token.empty, origin);
    if (!known.fit) this.#forgot(`a fork may follow events or replies of many keys, but for those ${NO_FLOW}`);
    const token = this.narrow(known.token);
    if (origin.started || !this.#strays.hasEvents) return token;
    this.#forgot(`an event was emitted, but ${NO_FLOW}`);
    return flow ? token.lossyElsewhere() : Token.lost;
  }

  /** The current flow's past as text, for a message's body or a database row. It leaves nothing out. */
  export(): string {
    return this.past().toString();
  }

  /** `export` within `headerBytes`. If keys are left out, the receiver's events on unlisted keys are inconclusive. */
  header(): string {
    return this.requestHeader(this.past(), "insiders");
  }

  /** A token as text for a request's header. It is for adapters to other transports. */
  requestHeader(token: Token, to: Audience): string {
    const sent = this.#settings.headerBytes ? token : token.withSummariesOf(HEADER_SUMMARY_KEYS);
    return this.#text(sent, to, REQUEST_HEADER_BYTES);
  }

  /** `requestHeader` for a reply, whose other headers take so many bytes. Proxies give replies less room. */
  replyHeader(token: Token, to: Audience, otherBytes: number): string {
    return this.#text(token, to, replyBytes(otherBytes));
  }

  /**
   * A reply's token with what its sender left out because the request had it, or undefined if nothing was. A gateway
   * may copy it to a caller that lacks that. The caller's own flow loses nothing if it does not fit.
   */
  putBack(text: string, sent: Token, to: Audience, otherBytes: number): string | undefined {
    const added = Token.parse(text, undefined, this.#settings.sealer);
    if (added.lossy || sent.lossy || sent.isEmpty) return undefined;
    const whole = Token.of([...sent.clocks.values(), ...added.clocks.values()]);
    const budget = this.#settings.headerBytes ?? replyBytes(otherBytes);
    return this.#fit(whole, text && !isPlain(text) ? "anyone" : to, budget).text;
  }

  /** `replyHeader` for a trailer, which Go's net/http reads within 4 KiB whatever `headerBytes` says. */
  replyTrailer(token: Token, to: Audience, otherBytes: number): string {
    const room = replyBytes(otherBytes);
    return this.#text(token, to, room, room);
  }

  #fit(token: Token, to: Audience, budget: number): Fitted {
    const { alwaysSeal, sealer } = this.#settings;
    return token.fit(budget, alwaysSeal || to === "anyone" ? sealer : undefined);
  }

  #text(token: Token, to: Audience, usualBytes: number, mostBytes = Infinity): string {
    const headerBytes = Math.min(this.#settings.headerBytes ?? usualBytes, mostBytes);
    const { text, omitted } = this.#fit(token, to, headerBytes);
    if (omitted > 0)
      this.#forgot(`${omitted} keys do not fit a header of ${headerBytes} bytes; send the token in the body`);
    return text;
  }

  /**
   * Runs `work` in a new flow that follows the current one and the text. If the current one was itself imported, as a
   * handler's is, it goes on to follow all that `work` does. The flows of two messages stay concurrent.
   */
  import<T>(text: TokenText, work: () => T): T {
    return flows.run(Flow.import(flows.getStore(), this.receive(text)), work);
  }

  /**
   * Adds the token of a reply, or of a row that was read, to the current flow. If there is none, that is reported. It is
   * then followed by all work that has no flow, and makes any flow that may have made the call inconclusive for its keys.
   */
  absorb(text: TokenText): void {
    const flow = flows.getStore();
    const token = flow ? this.receive(text) : this.parse(text); // the marks for a stray need its keys
    if (token.isEmpty) return;
    if (flow) {
      flow.absorb(token);
      flow.client = this;
    } else {
      this.#strays.add(token);
      openReplies().add(token);
      this.#forgot(`a token came back, but ${NO_FLOW}`);
    }
  }

  /** Records that the current work has heard from another process, but did not get its token. `standIn` takes its place. */
  lose(cause: string, standIn = Token.lost): void {
    this.#forgot(cause);
    this.absorb(standIn.toString());
  }

  /** `Token.parse`, which also reads sealed tokens and reports damage. */
  parse(text: TokenText): Token {
    return Token.parse(joinText(text), (cause) => this.#forgot(cause), this.#settings.sealer);
  }

  /** `parse` for a token that goes to a flow. It keeps the parts that the cluster's secret may yet open. */
  receive(given: TokenText): Token {
    const [text, { sealer }] = [joinText(given), this.#settings];
    if (!sealer.awaitsSecret || text.length > MAX_UNOPENED_BYTES) return this.parse(text);
    const parts = text.split(",").map((part) => {
      const unopened = keepUnopened(part.trim(), sealer);
      Client.#anyUnopened ||= !!unopened;
      return unopened ? Token.of([unopened]) : this.parse(part);
    });
    return Token.empty.join(...parts);
  }

  #forgot(cause: string): void {
    this.#ledger.forgot(cause);
  }

  stats(): Stats {
    return this.#ledger.stats();
  }

  /** Waits until every event emitted so far is acknowledged, or the cluster knows that it was dropped. */
  flush(timeoutMs = 30_000): Promise<void> {
    if (this.#ledger.closed) return Promise.reject(new Error(CLOSED));
    return new Promise((resolve, reject) => {
      const flush = this.#ledger.awaitAll((error) => {
        release();
        this.#ledger.flushes.delete(flush);
        if (error) reject(error);
        else resolve();
      });
      const late = (): void =>
        flush.done(new Error(`rove: ${flush.open} events or drop notices are not acknowledged after ${timeoutMs} ms`));
      const release = holdProcess(timeoutMs, late);
      this.#sender.send();
      this.#ledger.endFlushes();
    });
  }

  #flushAtExit(): Promise<void> {
    return this.flush(EXIT_TIMEOUT_MS - this.#sender.heldProcessMs).catch((error: Error) => {
      this.#stranded = true;
      this.#sender.abortDials();
      this.#warnUnsent(error.message);
    });
  }

  #warnUnsent(cause: string): void {
    this.#settings.onError(new RoveError("dropped", `the process ends with events unsent (${cause})`));
  }

  /**
   * Flushes, then stops. What is unanswered then, or is emitted later, counts as dropped, but the cluster is not told.
   * It resolves only if no event was ever dropped.
   */
  async close(timeoutMs?: number): Promise<void> {
    try {
      if (!this.#ledger.closed) await this.flush(timeoutMs);
    } finally {
      this.#sender.stop();
      this.#ledger.close();
      skipAtExit(this.#leaver);
    }
    const { dropped, refused } = this.#ledger.counts;
    if (dropped > 0)
      throw new RoveError("dropped", `${dropped} events were dropped, of which nodes refused ${refused}`);
  }
}

function joinText(text: TokenText): string {
  return [text ?? ""].flat().join();
}

function replyBytes(otherBytes: number): number {
  return Math.max(REPLY_HEADER_BYTES - otherBytes, MIN_REPLY_TOKEN_BYTES);
}
