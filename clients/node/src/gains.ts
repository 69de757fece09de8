import { beyond, type Clock, type EventID, joinClocks, joinIDs, nameOf } from "./clock.js";
import type { Flow, Origin } from "./flow.js";
import { Token } from "./token.js";

/** Bounds the keys that emitting adds to one flow, and those that are gathered from others. */
export const MAX_FLOW_KEYS = 10_000;
/** More references than this are put in a note. */
const MAX_REFS = 8;

/** The client that keeps a flow's notes. */
export interface Keeper {
  /** Puts a token in a note, and returns the reference that stands for it. */
  spill(token: Token): EventID;
  /** Takes note that a unit of work has heard from another. */
  heardBy(origin: Origin): void;
  /** Has work with no flow follow a branch that has ended. */
  adopt(branch: Flow): void;
}

/** The same past, with one reference in place of too many. */
export function shed(token: Token, keeper: Keeper | undefined): Token {
  if (token.refs.length <= MAX_REFS || !keeper) return token;
  const spilled = [keeper.spill(Token.refer(...token.refs))];
  return token.map((ids) => {
    const others = beyond(ids, token.refs);
    return others.length < ids.length ? joinIDs(others, spilled) : ids;
  });
}

/** A join of many tokens, in which each costs only its own size. For that, any token's references go to all keys. */
export class Gains {
  readonly #clocks = new Map<string, Clock>();
  #rest = Token.empty;

  add(token: Token, keeper: Keeper | undefined): void {
    this.#rest = shed(this.#rest.join(token.rest), keeper);
    for (const [name, clock] of token.clocks) {
      const [known, latest] = [this.#clocks.get(name), beyond(clock.latest, token.refs)];
      if (known) this.#clocks.set(name, joinClocks(known, { ...clock, latest }));
      else if (this.#clocks.size < MAX_FLOW_KEYS) this.#clocks.set(name, { ...clock, latest });
      else this.#rest = this.#rest.join(Token.lost);
    }
  }

  clock(entity: string, key: string): Clock {
    return joinClocks(this.#rest.clock(entity, key), this.#clocks.get(nameOf(entity, key)) ?? { latest: [] });
  }

  get token(): Token {
    return Token.of([...this.#clocks.values()]).join(this.#rest);
  }
}
