import type { IncomingMessage } from "node:http";
import { MessageChannel } from "node:worker_threads";
import { asName, type Attrs, toJSON } from "./attrs.js";
import type { Audience } from "./audience.js";
import { BAGGAGE_BYTES, isNamed } from "./baggage.js";
import { Call } from "./call.js";
import { beyond, type Clock, counted, type EventID } from "./clock.js";
import { leaveAtExit, type Leaver, skipAtExit } from "./exit.js";
import { digestOf, fieldsOf, HEADER, isUnjoined, sizeOf } from "./fields.js";
import { type Body, Flow, flows, NO_ORIGIN, type Origin, strays } from "./flow.js";
import { MAX_FLOW_KEYS, shed } from "./gains.js";
import { Hosts, parsePlace } from "./hosts.js";
import { CLOSED, Ledger, type Receipt, type Stats } from "./ledger.js";
import type { Notes, OpenNote } from "./notes.js";
import { complete, type Options, RoveError, type Settings } from "./options.js";
import { FAREWELL_MS, Pump } from "./pump.js";
import { OtherSecret, type Sealer } from "./seal.js";
import { distinct, type Key, nameEachOther } from "./several.js";
import { Strays } from "./strays.js";
import { type Fitted, isPlain, KEY_BUDGET } from "./text.js";
import { Token } from "./token.js";

/** A token's text as it comes from a header, a message or a row. */
export type TokenText = string | readonly string[] | null | undefined;

const NO_FLOW = "there is no flow to hold it; run the work inside fork(), import() or handler()";

/** For a request's URL and all its headers. Tomcat allows them 8 KiB, and the rest is for what other layers add. */
const REQUEST_HEADER_BYTES = 7000;
/** For all of a reply's headers. With its defaults nginx reads them into 4 KiB, or answers 502. */
const REPLY_HEADER_BYTES = 3500;
/** Holds a sealed token of two references, however long the other headers are. */
const MIN_TOKEN_BYTES = 192;
/** Bounds the sealed tokens that wait for the cluster's secret. */
const MAX_UNOPENED_BYTES = 4 << 20;

/** The bodies that are arriving, by their messages, each with the reference that its length is counted for. */
const bodies = new WeakMap<object, Body & { own: EventID | undefined; counts?: () => boolean }>();

/** One process's writer of events. It does not keep the process alive, whose end loses no event that a drainer can read. */
export class Client {
  /** @internal */
  readonly hosts: Hosts;
  readonly #settings: Settings;
  readonly #notes: Notes;
  readonly #ledger: Ledger;
  readonly #pump: Pump;
  readonly #strays: Strays;
  /** What each flow last had to put in a note, so that a later header needs only what is new. */
  readonly #spilled = new WeakMap<Flow, { token: Token; reference: Token }>();
  #unopenedBytes = 0;

  /** Works whether or not a node is up, and throws only at bad options. */
  constructor(options: Options = {}) {
    this.#settings = complete(options);
    this.hosts = new Hosts(this.#settings.uninstrumented.map(parsePlace));
    this.#ledger = new Ledger(this.#settings, () => this.#pump.wake());
    this.#notes = this.#ledger.notes;
    this.#pump = new Pump(this.#ledger, this.#settings);
    this.#strays = new Strays(this.#notes, this);
    leaveAtExit(this.#leaver);
  }

  /**
   * Records an event that follows the key's events in the current flow, and this client's earlier ones, and adds
   * it to that flow. It copies the event into its ring and returns: it never waits, and never throws.
   */
  emit(entity: string, key: string, type: string, attrs?: Attrs): Receipt {
    const current = flows.getStore();
    const flow = current ?? new Flow(Token.empty, NO_ORIGIN);
    const receipt = this.#emit(flow, entity, key, type, attrs);
    if (!current) this.#strays.addEvent(flow.clock(asName(entity), asName(key)));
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
    const flow = new Flow(after, { follows: false, replies: Infinity, events: Infinity });
    return { ...this.#emit(flow, entity, key, type, attrs), token: flow.token };
  }

  #emit(flow: Flow, entity: string, key: string, type: string, attrs?: Attrs): Receipt {
    const json = toJSON(attrs); // first, since a toJSON method may itself emit
    flow.client = this;
    this.#strays.noteFlow(flow.origin, false);
    if (flow.origin.follows && this.#strays.flowsHaveHeard) this.#forgot(`an event was emitted, but ${NO_FLOW}`);
    const past = this.#strays.addToClock(flow.clock(asName(entity), asName(key)), flow.origin);
    const receipt = this.#ledger.emit(past, asName(type), json);
    const latest = [{ source: receipt.source, seq: receipt.seq }];
    if (!flow.advance({ entity: past.entity, key: past.key, latest, hint: this.#ledger.hello.node })) {
      this.#forgot(`one flow holds ${MAX_FLOW_KEYS} keys; give each unit of work its own, with fork()`);
    }
    this.#pump.wake();
    if (!this.#ledger.closed) leaveAtExit(this.#leaver, true);
    return receipt;
  }

  /** A token with the same past, in which a reference stands for each key's clock that would pass 128 bytes. */
  narrow(given: Token): Token {
    const token = shed(given, this);
    const isWide = (clock: Clock): boolean => {
      const latest = clock.latest.length > 1 ? beyond(clock.latest, token.refs) : [];
      return latest.length > 1 && Token.of([{ ...clock, latest }]).toString().length > KEY_BUDGET;
    };
    const wide = [...token.clocks.values()].filter(isWide);
    if (wide.length === 0) return token;
    const latest = [this.spill(Token.of(wide))];
    return Token.of(
      [...token.clocks.values(), ...wide.map((clock) => ({ ...clock, latest }))],
      token.lossy,
      token.refs,
    );
  }

  /** The token that `export` writes: the current one, narrowed, and with what work outside any flow may add to it. */
  past(): Token {
    const flow = flows.getStore();
    const origin = flow?.origin ?? NO_ORIGIN;
    if (origin.follows && this.#strays.hasEvents) this.#forgot(`an event was emitted, but ${NO_FLOW}`);
    flow?.shorten((token) => this.narrow(token));
    return this.narrow(this.#strays.addToToken(flow?.token ?? Token.empty, origin));
  }

  /** @internal `past` for the response of a handler's flow. */
  gainsOf(flow: Flow): Token {
    return this.narrow(this.#strays.addToToken(flow.gains, flow.origin));
  }

  /** @deprecated It is `past`. */
  knownPast(): Token {
    return this.past();
  }

  /** The current flow's past as text, for a message's body or a database row. It leaves nothing out. */
  export(): string {
    return this.past().toString();
  }

  /** `export` within `headerBytes`. What does not fit is put in a note. */
  header(): string {
    return this.requestHeader(this.past(), "insiders");
  }

  /** A token as text for a request's header, with the reference to any open call. It is for adapters to other transports. */
  requestHeader(token: Token, to: Audience, call?: Call, otherBytes = 0): string {
    const room = Math.max(REQUEST_HEADER_BYTES - otherBytes, MIN_TOKEN_BYTES);
    return this.#text(token, to, this.#settings.headerBytes ?? room, call);
  }

  /** `requestHeader` for a reply, whose other headers take so many bytes. Proxies give replies less room. */
  replyHeader(token: Token, to: Audience, otherBytes: number, call?: Call): string {
    return this.#text(token, to, this.#settings.headerBytes ?? replyBytes(otherBytes), call);
  }

  /**
   * @internal Returns to a reply's token what its sender left out because the request had it, since a gateway may copy
   * the header to a caller that lacks that. The caller's own flow loses nothing if it does not fit.
   */
  putBack(headers: Headers, sent: Token, to: Audience): void {
    const [text, { alwaysSeal, headerBytes, sealer }] = [headers.get(HEADER) ?? "", this.#settings];
    let damaged = false;
    const whole = sent.join(Token.parse(text, () => (damaged = true), sealer));
    if (damaged) return;
    const sealed = alwaysSeal || to === "anyone" || (text && !isPlain(text));
    headers.delete(HEADER);
    headers.set(HEADER, whole.fit(headerBytes ?? replyBytes(sizeOf([...headers])), sealed ? sealer : undefined).text);
  }

  /**
   * @internal A token as text for the baggage of a request, or "" if its host gets none. It is lossy, since the service
   * may hear more before it passes it on, and sealed, since that may be to anyone.
   */
  baggageFor(url: URL, token: Token): string {
    return isNamed(url, this.#settings.baggageHosts) ? this.#text(token.join(Token.lost), "anyone", BAGGAGE_BYTES) : "";
  }

  /** @internal */
  get lacksSecret(): boolean {
    return this.#settings.sealer.lacksSecret;
  }

  #text(token: Token, to: Audience, budget: number, call?: Call): string {
    const { alwaysSeal, sealer } = this.#settings;
    return this.fit(token, budget, call, alwaysSeal || to === "anyone" ? sealer : undefined);
  }

  /** @internal A token as text within a budget, with what does not fit in a note. */
  fit(token: Token, budget: number, call?: Call, sealer?: Sealer): string {
    const fit = (part: Token): Fitted => part.join(call?.token ?? Token.empty).fit(budget, sealer);
    const whole = fit(token);
    if (whole.omitted === 0) return whole.text;
    const flow = flows.getStore();
    const earlier = flow && this.#spilled.get(flow);
    if (earlier && covers(token, earlier.token)) {
      const news = fit(token.since(earlier.token).join(earlier.reference));
      if (news.omitted === 0) return news.text;
    }
    const reference = Token.refer(this.spill(token));
    if (flow) this.#spilled.set(flow, { token, reference });
    return fit(reference).text;
  }

  /** Opens a reference to the current flow, for a header that leaves before its body. It is for adapters. */
  openCall(): Call {
    const flow = flows.getStore() ?? new Flow(Token.empty, NO_ORIGIN);
    const { count } = strays;
    const origin = { follows: false, replies: count, events: Math.max(flow.origin.events, count) };
    return new Call(this.#notes, this, flow, () => this.#strays.addToToken(flow.arriving, origin));
  }

  /** @internal The name that it was given. */
  get service(): string {
    const { process } = this.#settings;
    return process.slice(0, Math.max(process.lastIndexOf("."), 0));
  }

  /** @internal Begins a note of what its readers may follow. */
  openDoubt(token: () => Token): OpenNote {
    return this.#notes.open(() => [[0, token()]], []);
  }

  /** @internal */
  spill(token: Token): EventID {
    this.#ledger.counts.joins++;
    return this.#notes.spill(token);
  }

  /**
   * Runs `work` in a new flow that follows the current one and the text. If the current one was itself imported, as a
   * handler's is, it goes on to follow all that `work` does. The flows of two messages stay concurrent.
   */
  import<T>(text: TokenText, work: () => T): T {
    return flows.run(Flow.import(flows.getStore(), this.receiveAlone(text), this), work);
  }

  /**
   * Adds the token of a reply, or of a row that was read, to the current flow. If there is none, that is reported. It is
   * then followed by all work that has no flow, and makes any flow that may have made the call inconclusive for its keys.
   */
  absorb(text: TokenText): void {
    this.follow(this.receive(text));
  }

  /** `absorb` for a token that has been read. */
  follow(token: Token): void {
    const flow = flows.getStore();
    if (flow) return flow.absorb(token, this);
    if (token.isEmpty) return;
    this.#strays.absorb(token);
    this.#forgot(`a token came back, but ${NO_FLOW}`);
  }

  /** @internal */
  heardBy(origin: Origin): void {
    this.#strays.noteFlow(origin, true);
  }

  /** @internal */
  adopt(branch: Flow): void {
    this.follow(branch.token);
    for (const body of branch.bodies) this.#strays.hold(body);
  }

  /** @internal Has the current flow refer to the call of a message's body, which `note` names, until that is over. */
  expect(message: object, token: Token, note: string, isOver: () => boolean): void {
    const own = token.refs.find(({ source }) => digestOf(source) === note);
    const body = { refs: own ? [own] : token.refs, own, isOver };
    bodies.set(message, body);
    (flows.getStore() ?? this.#strays).hold(body, this);
  }

  /** @internal Says that two messages have one body, which may be counted while `counts` says so. */
  alias(message: object, other: object, counts: () => boolean): void {
    if (bodies.has(other)) bodies.set(message, Object.assign(bodies.get(other)!, { counts }));
  }

  /**
   * Says that the current flow has taken the whole body of a response, or of a handler's request, so that it follows what
   * the sender emitted between its writes. `text()`, `json()` and their like need no such call. Give the number of bytes
   * that were read, unless the message has a Content-Length.
   */
  finished(message: Response | IncomingMessage, bytes = statedLength(message)): void {
    const body = bodies.get(message);
    if (!body?.own || body.counts?.() === false) return;
    if (!Number.isSafeInteger(bytes) || bytes < 0)
      return this.#forgot("finished() needs the number of bytes that were read");
    if (!body.isOver()) return this.#forgot("finished() was called before the body's end");
    (flows.getStore() ?? this.#strays).release(body);
    this.follow(Token.refer({ source: body.own.source, seq: counted(bytes) }));
  }

  /** Records that the current work has heard from another process, but did not get its token. `standIn` takes its place. */
  lose(cause: string, standIn = Token.lost): void {
    this.#forgot(cause);
    this.follow(standIn);
  }

  /** `Token.lost`, with a reference that tells verdicts which call has caused the doubt. */
  lostAt(host: string): Token {
    const service = /^(.+)\./.exec(this.#settings.process)?.[1] ?? "unnamed";
    const writer = `lost:${service} -> ${host}`.slice(0, 200);
    return Token.of([], true, [{ source: `?${writer}?0`, seq: counted(0) }]);
  }

  /** `Token.parse`, which also reads sealed tokens and reports damage. */
  parse(text: TokenText): Token {
    return Token.parse(joinText(text), (cause) => this.#forgot(cause), this.#settings.sealer);
  }

  /** `parse` for a token that goes to a flow. One that the cluster's secret may yet open becomes a reference to a note. */
  receive(given: TokenText): Token {
    const [text, { sealer }] = [joinText(given), this.#settings];
    if (!sealer.awaitsSecret || this.#unopenedBytes + text.length > MAX_UNOPENED_BYTES) return this.parse(text);
    let damage: unknown;
    const token = Token.parse(text, (_, error) => (damage = error), sealer);
    if (!(damage instanceof OtherSecret)) return damage ? this.parse(text) : token;
    const note = this.#notes.open(() => [[counted(0), this.parse(text)]]);
    this.#unopenedBytes += text.length;
    sealer.waiters.push(note.end);
    return Token.refer({ ...note.id, seq: counted(0) });
  }

  /** @internal `receive` for tokens that stand for all of their sender's past. */
  receiveAlone(given: TokenText): Token {
    return this.receive(given).join(isUnjoined(joinText(given)) ? Token.lost : Token.empty);
  }

  #forgot(cause: string): void {
    this.#ledger.forgot(cause);
  }

  stats(): Stats {
    return this.#ledger.stats();
  }

  /** Waits until every event emitted so far is acknowledged, or the cluster knows that it was dropped. */
  flush(timeoutMs = 30_000): Promise<void> {
    return this.#deliver(timeoutMs, () => this.#ledger.ring.tail);
  }

  /** Waits until the ring is settled up to a position, which it finds once all is in the ring. */
  #deliver(timeoutMs: number, findTarget: () => number, andNeighbours = false): Promise<void> {
    const [ledger, { watchers }] = [this.#ledger, this.#pump];
    if (ledger.closed) return Promise.reject(new Error(CLOSED));
    return new Promise((resolve, reject) => {
      // A port and a signal keep the process alive and time the wait. A test may have replaced `setTimeout`.
      const timeout = AbortSignal.timeout(Math.min(Math.ceil(Math.max(timeoutMs, 0)), 2 ** 31 - 1));
      const port = new MessageChannel().port1.on("message", () => {});
      let target = Infinity;
      const watch = (): void => {
        if (
          target === Infinity &&
          !ledger.closed &&
          this.#settings.sealer.waiters.length === 0 &&
          ledger.storeDrops()
        ) {
          target = findTarget();
          this.#pump.hurry();
        }
        if (ledger.ring.progress.settled >= target && !(andNeighbours && this.#pump.isAdopting)) resolve();
        else if (ledger.closed) reject(new Error(CLOSED));
        else if (timeout.aborted) reject(new Error(`rove: ${this.#unanswered()} after ${timeoutMs} ms`));
        else return;
        port.close();
        timeout.removeEventListener("abort", watch);
        watchers.delete(watch);
      };
      timeout.addEventListener("abort", watch);
      watchers.add(watch);
      watch();
    });
  }

  #unanswered(): string {
    return `${this.stats().buffered} events, and any notes and reports of drops, are not acknowledged`;
  }

  readonly #leaver: Leaver = { leave: (deadline) => this.#leave(deadline), flush: (ms) => this.flush(ms) };

  #leave(deadline: number): boolean {
    const { ring } = this.#ledger;
    this.#notes.endAll();
    this.#ledger.storeDrops();
    if (this.#pump.leave(this.#ledger.end(), deadline)) return true;
    const fate = ring.file && ring.inMemory === 0 ? `; they wait in ${ring.file.stem}.ring` : "";
    this.#settings.onError(
      new RoveError("dropped", `the process ends with events unsent: ${this.#unanswered()}${fate}`),
    );
    return false;
  }

  /**
   * Flushes, then stops. What is unanswered then stays in its ring's file. What is in no file, or is emitted later,
   * counts as dropped. It resolves only if no event was ever dropped.
   */
  async close(timeoutMs = 30_000): Promise<void> {
    const [ledger, wasClosed] = [this.#ledger, this.#ledger.closed];
    try {
      this.#notes.endAll();
      if (!wasClosed) await this.#deliver(timeoutMs, () => ledger.end());
      const farewellMs = Math.min(timeoutMs, FAREWELL_MS);
      if (this.#pump.isConnected) await this.#deliver(farewellMs, () => ledger.ring.tail, true).catch(() => {});
      this.#pump.discardFile();
    } finally {
      ledger.close();
      this.#pump.stop();
      skipAtExit(this.#leaver);
    }
    const { dropped, refused, buffered } = this.stats();
    if (dropped > 0)
      throw new RoveError("dropped", `${dropped} events were dropped, of which nodes refused ${refused}`);
    if (wasClosed && buffered > 0) throw new Error(`rove: ${this.#unanswered()}`);
  }
}

function joinText(text: TokenText): string {
  return [text ?? ""].flat().join();
}

function replyBytes(otherBytes: number): number {
  return Math.max(REPLY_HEADER_BYTES - otherBytes, MIN_TOKEN_BYTES);
}

/** Whether a token follows all that another does. */
function covers(token: Token, other: Token): boolean {
  const isKnown = ({ entity, key, latest }: Clock): boolean =>
    beyond(latest, token.clock(entity, key).latest).length === 0;
  if (other.lossy && !token.lossy) return false;
  return beyond(other.refs, token.refs).length === 0 && [...other.clocks.values()].every(isKnown);
}

function statedLength({ headers }: Response | IncomingMessage): number {
  const fields = Symbol.iterator in headers ? [...(headers as Headers)] : headers;
  return Number.parseInt(fieldsOf(fields)("content-length"));
}
