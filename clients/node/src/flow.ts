import { AsyncLocalStorage } from "node:async_hooks";
import { type Clock, nameOf } from "./clock.js";
import { Token } from "./token.js";

/** Bounds the keys that emitting adds to one flow. */
export const MAX_FLOW_KEYS = 10_000;

/** The causal past of one unit of work. It grows in place, which is how a response's past gets back to the caller. */
export class Flow {
  #token: Token;
  /** The token's map, while nothing else has seen it. */
  #own: Map<string, Clock> | undefined;

  constructor(
    token: Token,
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

  clock(entity: string, key: string): Clock {
    return this.#token.clock(entity, key);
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

export const flows = new AsyncLocalStorage<Flow>();

/** The causal past of the running code. */
export function currentToken(): Token {
  return flows.getStore()?.token ?? Token.empty;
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
      const flow = new Flow(start);
      try {
        return await flows.run(flow, branch);
      } finally {
        if (parent) parent.token = parent.token.join(flow.token);
      }
    }),
  );
}
