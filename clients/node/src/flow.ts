import { AsyncLocalStorage } from "node:async_hooks";
import { type Clock, type EventID, forget, isUnread, joinClocks, nameOf } from "./clock.js";
import { Gains, type Keeper, MAX_FLOW_KEYS, shed } from "./gains.js";
import { Token } from "./token.js";

/** Bounds emitting's work in a loop that imports each message under the last. The outermost flows and the nearest are kept. */
const MAX_IMPORTERS = 8;
/** Bounds the unfinished bodies of one flow. */
const MAX_BODIES = 64;

/** A body that is arriving. Each event that may follow more of it must refer to its call anew. */
export interface Body {
  readonly refs: readonly EventID[];
  /** Whether no more of it can come. */
  isOver(): boolean;
}

/** How a unit of work began, and so which of the things that were heard or emitted outside any flow may be its own. */
export interface Origin {
  /** It is itself work with no flow, and follows the replies. Any other work is unsure of them. */
  readonly follows: boolean;
  /** `strays.count` before the first reply, and the first event, that concern it. */
  readonly replies: number;
  readonly events: number;
}

export const NO_ORIGIN: Origin = { follows: true, replies: 0, events: 0 };
const FORKED: Origin = { ...NO_ORIGIN, follows: false };

/** Numbers those things for all clients, since a flow belongs to none of them. */
export const strays = { count: 0 };

/** The causal past of one unit of work. It grows in place, which is how a response's past gets back to the caller. */
export class Flow {
  #base: Token;
  /** What has been emitted since the base was made. Copying that at each event would take too long. */
  #recent: Map<string, Clock> | undefined;
  /** Keys that only `#recent` lists. */
  #added = 0;
  /** Further keys were left out. */
  #full = false;
  #bodies: Set<Body> | undefined;
  /** The flows that it was imported under, which follow what it does. Only imported flows and their branches have it. */
  #importers: Flow[] | undefined;
  /** What the flows that were imported under it have done. */
  #gathered: Gains | undefined;
  #followers: Set<(gained: Token) => void> | undefined;
  /** In a handler's flow, its own past as it would be if the request had brought no token. */
  #gained: Flow | undefined;
  /** The token of the request that it works for. */
  request: Token | undefined;
  /** The client that last added to the flow. */
  client: Keeper | undefined;
  /** Counts its growth. */
  changes = 0;

  constructor(
    token: Token,
    readonly origin: Origin,
  ) {
    this.#base = token;
  }

  /** A flow that follows `outer` and the token, and then goes its own way. */
  static branch(outer: Flow | undefined, after: Token, origin: Origin): Flow {
    if (!outer) return new Flow(after, origin);
    const flow = outer.#heir(outer.token.join(after));
    if (outer.#importers) flow.#importers = [];
    return flow;
  }

  /** A message's flow. It does not follow other messages, and an imported `outer` goes on to follow it. */
  static import(outer: Flow | undefined, message: Token, client: Keeper): Flow {
    const origin = { follows: false, replies: strays.count, events: strays.count };
    const flow = outer ? outer.#heir(outer.#settle()) : new Flow(Token.empty, origin);
    flow.#importers = outer && outer.#importers ? [...outer.#importers.slice(0, MAX_IMPORTERS - 1), outer] : [];
    const dropped = outer && outer.#importers?.[MAX_IMPORTERS - 1];
    if (dropped) dropped.#gather(Token.lost, client);
    flow.absorb(message, client);
    return flow;
  }

  /** A handler's flow. */
  static serve(outer: Flow | undefined, request: Token, client: Keeper): Flow {
    const flow = Flow.import(outer, request, client);
    [flow.request, flow.#gained] = [request, new Flow(outer ? flow.#base.beyond(request) : Token.empty, flow.origin)];
    return flow;
  }

  /** What a handler's flow has had from elsewhere than its request's token. */
  get gains(): Token {
    const { arriving } = this;
    return this.#gained!.token.join(this.#gathered?.token ?? Token.empty, arriving);
  }

  /** Whether it hears of all that another flow does. */
  hears(other: Flow): boolean {
    return other === this || !!other.#importers?.includes(this);
  }

  #heir(token: Token): Flow {
    const flow = new Flow(token, this.origin);
    [flow.client, flow.#bodies] = [this.client, this.#bodies && new Set(this.#bodies)];
    flow.request = this.request;
    return flow;
  }

  /** Brings the base up to date with the recent events. */
  #settle(): Token {
    if (this.#recent) {
      const { clocks, lossy, refs } = this.#base;
      this.#base = new Token(new Map([...clocks, ...this.#recent]), lossy || this.#full, refs);
      [this.#recent, this.#added] = [undefined, 0];
    }
    return this.#base;
  }

  /** The references to the bodies that are still arriving. Those that are over join the flow for the last time. */
  get arriving(): Token {
    if (!this.#bodies?.size) return Token.empty;
    const over = [...this.#bodies].filter((body) => body.isOver() && this.#bodies!.delete(body));
    this.absorb(referTo(over));
    return referTo([...this.#bodies]);
  }

  get token(): Token {
    const { arriving } = this;
    return this.#settle().join(this.#gathered?.token ?? Token.empty, arriving);
  }

  clock(entity: string, key: string): Clock {
    const { arriving } = this;
    let clock = this.#recent?.get(nameOf(entity, key)) ?? this.#base.clock(entity, key);
    if (this.#full && !this.#lists(nameOf(entity, key))) clock = forget(clock);
    if (this.#gathered) clock = joinClocks(clock, this.#gathered.clock(entity, key));
    return joinClocks(clock, { latest: arriving.refs });
  }

  #lists(name: string): boolean {
    return this.#base.clocks.has(name) || !!this.#recent?.has(name);
  }

  /** Replaces its own past with a shorter token that stands for the same. */
  shorten(narrow: (token: Token) => Token): void {
    this.#base = narrow(this.#settle());
  }

  /** Records an event's clock. Returns false if that made the flow lossy. */
  advance(clock: Clock): boolean {
    this.#gain(() => Token.of([clock]));
    this.#gained?.advance(clock);
    const name = nameOf(clock.entity, clock.key);
    this.#recent ??= new Map();
    if (!this.#lists(name)) {
      if (this.#base.clocks.size + this.#added >= MAX_FLOW_KEYS) {
        const wasLossy = this.#base.lossy || this.#full;
        this.#full = true;
        return wasLossy;
      }
      this.#added++;
    }
    this.#recent.set(name, clock);
    return true;
  }

  absorb(given: Token, client = this.client): void {
    this.client = client;
    if (given.isEmpty) return;
    client?.heardBy(this.origin);
    const before = this.#settle();
    // A reference that comes back unread is to a body of which this flow may have seen the end.
    const raise = (id: EventID): EventID => (isUnread(id) && before.refs.find((ref) => ref.source === id.source)) || id;
    const token = before.refs.length > 0 ? given.map((ids) => ids.map(raise)) : given;
    this.#base = shed(before.join(token), client);
    this.#gained?.absorb(token, client);
    this.#gain(() => token);
  }

  /** Tells its importers, and the followers of all, what is new. */
  #gain(news: () => Token): void {
    this.changes++;
    if (!this.#importers?.length && !this.#followers?.size) return;
    const gained = news();
    for (const follower of this.#followers ?? []) follower(gained);
    for (const flow of this.#importers ?? []) flow.#gather(gained, this.client);
  }

  #gather(gained: Token, client: Keeper | undefined): void {
    (this.#gathered ??= new Gains()).add(gained, client);
    this.changes++;
    for (const follower of this.#followers ?? []) follower(gained);
  }

  /** Calls `follower` with all that the flow gains from now on, and returns what ends that. */
  follow(follower: (gained: Token) => void): () => void {
    (this.#followers ??= new Set()).add(follower);
    return () => this.#followers!.delete(follower);
  }

  /** Follows a branch that has ended, and takes its bodies over. */
  join(branch: Flow): void {
    this.absorb(branch.token, branch.client ?? this.client);
    for (const body of branch.bodies) this.hold(body);
  }

  get bodies(): Iterable<Body> {
    return this.#bodies ?? [];
  }

  hold(body: Body, client = this.client): void {
    for (const flow of [this, ...(this.#importers ?? [])]) {
      flow.client = client;
      (flow.#bodies ??= new Set()).add(body);
      if (flow.#bodies.size <= MAX_BODIES) continue;
      const { arriving } = flow;
      if (flow.#bodies.size <= MAX_BODIES) continue;
      flow.#bodies = new Set([{ refs: [client!.spill(arriving)], isOver: never }]);
    }
  }

  /** Whether the flow has seen the end of a reference's body. */
  hasRead({ source }: EventID): boolean {
    return this.#base.refs.some((ref) => ref.source === source && !isUnread(ref));
  }

  /** Lets go of a body whose end the flow has seen. */
  release(body: Body): void {
    for (const flow of [this, ...(this.#importers ?? [])]) flow.#bodies?.delete(body);
  }
}

function referTo(bodies: Body[]): Token {
  return Token.refer(...bodies.flatMap((body) => body.refs));
}

function never(): boolean {
  return false;
}

export const flows = new AsyncLocalStorage<Flow | undefined>();

/** Runs `work` in the given flow, or outside any. */
export function inFlow<T>(flow: Flow | undefined, work: () => T): T {
  return flows.run(flow, work);
}

/** The causal past of the running code. Outside a flow it is a mark, once any event or reply has had no flow. */
export function currentToken(): Token {
  return flows.getStore()?.token ?? (strays.count > 0 ? Token.lost : Token.empty);
}

/** Runs `work`, and all that it awaits, in a new flow that follows the current one and `after`. */
export function fork<T>(work: () => T, after = Token.empty): T {
  return flows.run(Flow.branch(flows.getStore(), after, FORKED), work);
}

/** Like `Promise.all`, for concurrent branches. Each has its own flow, which joins the current one as it ends. */
export function all<T>(branches: Iterable<() => T>): Promise<Awaited<T>[]> {
  const parent = flows.getStore();
  const start = Flow.branch(parent, Token.empty, NO_ORIGIN);
  return Promise.all(
    Array.from(branches, async (branch): Promise<Awaited<T>> => {
      const flow = Flow.branch(start, Token.empty, NO_ORIGIN);
      try {
        return await flows.run(flow, branch);
      } finally {
        if (parent) parent.join(flow);
        else flow.client?.adopt(flow);
      }
    }),
  );
}
