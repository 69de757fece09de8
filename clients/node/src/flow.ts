import { AsyncLocalStorage } from "node:async_hooks";
import { type Clock, forget, nameOf } from "./clock.js";
import { Strays } from "./strays.js";
import { Token } from "./token.js";

/** Bounds the keys that emitting adds to one flow. */
export const MAX_FLOW_KEYS = 10_000;

/** The causal past of one unit of work. It grows in place, which is how a response's past gets back to the caller. */
export class Flow {
  #token: Token;
  /** The token's map, while nothing else has seen it. */
  #own: Map<string, Clock> | undefined;
  /** Streamed responses whose trailer has not come. What is read from one may tell of events that only that names. */
  readonly streams = new Set<Response>();
  /** It has been answered with a stream. */
  streamed = false;
  /** The client that last added to the flow. */
  client: { absorb(text: string): void } | undefined;

  constructor(
    token: Token,
    /** `Strays.count` when the unit of work began. */
    readonly since: number = flows.getStore()?.since ?? Strays.count,
    /** The text that the flow was imported from. */
    readonly imported?: string,
  ) {
    this.#token = token;
  }

  get token(): Token {
    this.#own = undefined;
    return this.#token;
  }

  set token(token: Token) {
    this.#own = undefined;
    this.#token = token;
  }

  /** Whether the past of something that was read is still to come. */
  get inDoubt(): boolean {
    return this.streams.size > 0 && Array.from(this.streams).some((response) => response.bodyUsed);
  }

  /** The token, made lossy while the flow is in doubt. */
  get past(): Token {
    return this.inDoubt ? this.token.join(Token.lost) : this.token;
  }

  clock(entity: string, key: string): Clock {
    const clock = this.#token.clock(entity, key);
    return this.inDoubt ? forget(clock) : clock;
  }

  /** Records a key's clock. Returns false if that made the flow lossy. */
  advance(clock: Clock): boolean {
    const { clocks, lossy } = this.#token;
    const name = nameOf(clock.entity, clock.key);
    const fits = clocks.size < MAX_FLOW_KEYS || clocks.has(name);
    this.#own ??= new Map(clocks);
    if (fits) this.#own.set(name, clock);
    this.#token = new Token(this.#own, lossy || !fits);
    return fits || lossy;
  }
}

export const flows = new AsyncLocalStorage<Flow | undefined>();

/** Runs `work` in the given flow, or outside any. */
export function inFlow<T>(flow: Flow | undefined, work: () => T): T {
  return flows.run(flow, work);
}

/** The causal past of the running code. */
export function currentToken(): Token {
  return flows.getStore()?.past ?? Token.empty;
}

/** Runs `work`, and all that it awaits, in a new flow that follows the current one and `after`. */
export function fork<T>(work: () => T, after = Token.empty): T {
  return flows.run(new Flow(currentToken().join(after)), work);
}

/** Like `Promise.all`, for concurrent branches. Each has its own flow, which joins the current one as it ends. */
export function all<T>(branches: Iterable<() => T>): Promise<Awaited<T>[]> {
  const [parent, start] = [flows.getStore(), currentToken()];
  return Promise.all(
    Array.from(branches, async (branch): Promise<Awaited<T>> => {
      const flow = new Flow(start, parent?.since ?? 0);
      try {
        return await flows.run(flow, branch);
      } finally {
        if (parent) parent.token = parent.token.join(flow.past);
        else flow.client?.absorb(flow.past.toString());
      }
    }),
  );
}
