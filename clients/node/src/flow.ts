import { AsyncLocalStorage } from "node:async_hooks";
import { type Clock, forget, joinClocks, nameOf } from "./clock.js";
import { NO_ORIGIN, type Origin, Strays } from "./strays.js";
import { Hold, type Stream } from "./stream.js";
import { Token } from "./token.js";
import { currentTrail, openReplies } from "./trail.js";
import { UNOPENED_KEY, UNOPENED_NAME } from "./unopened.js";

/** Bounds the keys that emitting adds to one flow. */
export const MAX_FLOW_KEYS = 10_000;
/** Bounds emitting's work in a loop that imports each message under the last. The outermost flows and the nearest are kept. */
const MAX_IMPORTERS = 8;
/** Bounds the streams that a flow remembers by name, and those that it keeps for a read after their trailer has come. */
const MAX_STREAMS = 64;
/** Bounds the work of a flow that imports a batch of messages whose tokens can't be opened yet. */
const MAX_GATHERED_UNOPENED = 128;

/** The causal past of one unit of work. It grows in place, which is how a response's past gets back to the caller. */
export class Flow {
  #base: Token;
  /** What has been emitted since the base was made. Copying that at each event would take too long. */
  #recent: Map<string, Clock> | undefined;
  /** Keys that only `#recent` lists. */
  #added = 0;
  /** Further keys were left out. */
  #full = false;
  /** The streams that it may read. */
  #streams: Map<Stream, Hold> | undefined;
  #taken: string[] = [];
  /** The flows that it was imported under, which follow what it does. Only imported flows and their branches have it. */
  #importers: Flow[] | undefined;
  /** What the flows that were imported under it have done. */
  #gathered: Flow | undefined;
  /** The client that last added to the flow. */
  client: { absorb(text: string): void } | undefined;

  constructor(
    token: Token,
    readonly origin: Origin,
  ) {
    this.#base = token;
  }

  /** A flow that follows `outer` and the token, and then goes its own way. */
  static branch(outer: Flow | undefined, after: Token, origin: Origin): Flow {
    const flow = new Flow(after, outer?.origin ?? origin);
    for (const part of outer ? outer.#parts : []) flow.#inherit(part);
    if (outer && outer.#importers) flow.#importers = [];
    return flow;
  }

  /** A message's flow. It does not follow other messages, and an imported `outer` goes on to follow it. */
  static import(outer: Flow | undefined, message: Token): Flow {
    const flow = new Flow(Token.empty, outer?.origin ?? { started: true, since: Strays.count, forked: false });
    if (outer) flow.#inherit(outer);
    flow.#importers = outer && outer.#importers ? [...outer.#importers.slice(0, MAX_IMPORTERS - 1), outer] : [];
    flow.absorb(message);
    return flow;
  }

  #inherit(outer: Flow): void {
    this.#base = outer.#settle().join(this.#base);
    for (const [stream, hold] of outer.#streams ?? []) {
      this.#raise(stream, hold !== Hold.branch && stream.told ? Hold.heir : Hold.branch);
    }
  }

  #raise(stream: Stream, hold: Hold): void {
    this.#streams ??= new Map();
    this.#streams.set(stream, Math.max(hold, this.#streams.get(stream) ?? hold) as Hold);
  }

  get #parts(): Flow[] {
    return this.#gathered ? [this, this.#gathered] : [this];
  }

  /** The flows that gather this one's events for its importers. */
  get #gatherers(): Flow[] {
    return (this.#importers ?? []).map((importer) => (importer.#gathered ??= new Flow(Token.empty, NO_ORIGIN)));
  }

  /** Brings the base up to date with the recent events, and with the trailers of what it has read. */
  #settle(): Token {
    if (this.#recent) {
      this.#base = new Token(new Map([...this.#base.clocks, ...this.#recent]), this.#base.lossy || this.#full);
      [this.#recent, this.#added] = [undefined, 0];
    }
    for (const [stream, hold] of this.#streams ?? []) {
      const [{ trailer }, sure] = [stream, hold === Hold.sure];
      if (sure && trailer && (stream.told || this.#streams!.size > MAX_STREAMS)) this.#base = this.#base.join(trailer);
      // The last one stays, so that an event can report why it is marked.
      else if (sure && this.#streams!.size > 1 && stream.hopeless)
        this.#base = this.#base.join(stream.told ? Token.lost : Token.empty);
      else if (!trailer?.isEmpty && stream.reaches(hold)) continue;
      this.#streams!.delete(stream);
    }
    return this.#base;
  }

  /** The streams of which it may have read something that its base lacks. */
  get #told(): Stream[] {
    return this.#parts.flatMap((part) =>
      Array.from(part.#streams ?? [])
        .filter(([stream, hold]) => stream.told && stream.reaches(hold))
        .map(([stream]) => stream),
    );
  }

  /** Whether the past of something that was read is still to come. */
  get inDoubt(): boolean {
    return !!(this.#streams ?? this.#gathered) && this.#told.some((stream) => !stream.trailer);
  }

  /** Its past, without that doubt. */
  get token(): Token {
    const own = Token.empty.join(...this.#parts.map((part) => part.#settle()));
    return this.#told.reduce((token, { trailer }) => (trailer ? token.mayHaveHeard(trailer) : token), own);
  }

  /** The token, made lossy while the flow is in doubt. */
  get past(): Token {
    return this.inDoubt ? this.token.join(Token.lost) : this.token;
  }

  /** Replaces its past with a shorter token that stands for the same. */
  shorten(narrow: (token: Token) => Token): void {
    for (const part of this.#parts) part.#base = narrow(part.#settle());
  }

  absorb(token: Token): void {
    if (token.isEmpty) return;
    this.#base = this.#settle().join(token);
    for (const gatherer of this.#gatherers) {
      const full =
        token.clocks.has(UNOPENED_NAME) && gatherer.#ownClock("", UNOPENED_KEY).latest.length >= MAX_GATHERED_UNOPENED;
      const kept = full ? token.split().rest.join(Token.lost) : token;
      for (const clock of kept.clocks.values()) gatherer.#gather(clock); // so a batch of messages takes linear time
      if (kept.lossy || kept.summaries.length > 0) gatherer.absorb(kept);
    }
  }

  /** Follows a branch that has ended, and takes its streams over. */
  join(branch: Flow): void {
    this.client = branch.client ?? this.client;
    for (const part of branch.#parts) {
      this.absorb(part.#settle());
      for (const [stream, hold] of part.#streams ?? []) this.hold(stream, hold);
      this.#take(part.#taken);
    }
  }

  hold(stream: Stream, hold: Hold = Hold.sure): void {
    for (const flow of [this, ...this.#gatherers]) {
      if (flow.#streams?.size) flow.#settle();
      flow.#raise(stream, hold);
    }
    if (hold === Hold.sure) this.#take([stream.name]);
  }

  #take(names: string[]): void {
    for (const flow of [this, ...this.#gatherers]) flow.#taken = [...flow.#taken, ...names].slice(-MAX_STREAMS);
  }

  /** Whether the trailer of the stream of this name comes to the flow. */
  takes(name: string): boolean {
    return this.#parts.some((part) => part.#taken.includes(name));
  }

  /** Its past, for work with no flow to go on from. That can't wait for the trailer of a stream. */
  get last(): Token {
    const { token } = this;
    return this.#parts.some((part) => part.#streams?.size) ? token.join(Token.lost) : token;
  }

  clock(entity: string, key: string): Clock {
    let clock = this.#ownClock(entity, key);
    if (this.#gathered) clock = joinClocks(clock, this.#gathered.clock(entity, key));
    if (!this.#streams) return clock;
    for (const [stream, hold] of this.#streams) if (hold === Hold.sure) clock = stream.addToClock(clock, hold);
    for (const [stream, hold] of this.#streams) if (hold !== Hold.sure) clock = stream.addToClock(clock, hold);
    return clock;
  }

  #ownClock(entity: string, key: string): Clock {
    const clock = this.#recent?.get(nameOf(entity, key)) ?? this.#base.clock(entity, key);
    return this.#full && clock.latest.length === 0 ? forget(clock) : clock;
  }

  /** Records a key's clock. Returns false if that made the flow lossy. */
  advance(clock: Clock): boolean {
    if (this.#importers?.length) for (const gatherer of this.#gatherers) gatherer.#gather(clock);
    const name = nameOf(clock.entity, clock.key);
    const { clocks, lossy } = this.#base;
    this.#recent ??= new Map();
    if (!clocks.has(name) && !this.#recent.has(name)) {
      if (clocks.size + this.#added >= MAX_FLOW_KEYS) {
        const wasLossy = lossy || this.#full;
        this.#full = true;
        return wasLossy;
      }
      this.#added++;
    }
    this.#recent.set(name, clock);
    return true;
  }

  #gather(clock: Clock): void {
    this.advance(joinClocks(this.#ownClock(clock.entity, clock.key), clock));
  }
}

export const flows = new AsyncLocalStorage<Flow | undefined>();

/** Runs `work` in the given flow, or outside any. */
export function inFlow<T>(flow: Flow | undefined, work: () => T): T {
  return flows.run(flow, work);
}

/** The causal past of the running code. Outside a flow it is a mark, once any event or reply has had no flow. */
export function currentToken(): Token {
  return flows.getStore()?.past ?? (Strays.count > 0 ? Token.lost : Token.empty);
}

/** Runs `work`, and all that it awaits, in a new flow that follows the current one and `after`. */
export function fork<T>(work: () => T, after = Token.empty): T {
  const outer = flows.getStore();
  const trail = outer ? undefined : currentTrail();
  const flow = Flow.branch(outer, after, { started: true, since: Strays.count, forked: true, trail });
  if (trail?.replies.token.lossy) flow.absorb(Token.lost);
  for (const stream of trail?.streams ?? []) flow.hold(stream, stream.told ? Hold.heir : Hold.branch);
  return flows.run(flow, work);
}

/** Like `Promise.all`, for concurrent branches. Each has its own flow, which joins the current one as it ends. */
export function all<T>(branches: Iterable<() => T>): Promise<Awaited<T>[]> {
  const parent = flows.getStore();
  if (!parent) openReplies();
  const start = Flow.branch(parent, Token.empty, NO_ORIGIN);
  return Promise.all(
    Array.from(branches, async (branch): Promise<Awaited<T>> => {
      const flow = Flow.branch(start, Token.empty, NO_ORIGIN);
      try {
        return await flows.run(flow, branch);
      } finally {
        if (parent) parent.join(flow);
        else flow.client?.absorb(flow.last.toString());
      }
    }),
  );
}
