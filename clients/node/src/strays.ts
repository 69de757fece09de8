import { type Clock, joinClocks } from "./clock.js";
import { Token } from "./token.js";

/** Bounds the strays that a client keeps, and so what emitting has to look through. */
const MAX_STRAYS = 128;

/**
 * The tokens that came back outside any flow. The process did hear of them, but nothing says which unit of work:
 * it may be any that was under way, or one with no flow. So all of those follow them, and are lossy once one has
 * been pushed out.
 */
export class Strays {
  /** Numbers the strays of all clients, since a flow belongs to none of them. */
  static count = 0;

  readonly #all: { number: number; token: Token }[] = [];

  add(token: Token): void {
    this.#all.push({ number: ++Strays.count, token });
    if (this.#all.length <= MAX_STRAYS) return;
    this.#all.shift();
    this.#all[0]!.token = Token.lost; // stands for itself and all before it
  }

  /** The strays that came after the given count. */
  after(count: number): Token[] {
    return this.#all.filter(({ number }) => number > count).map(({ token }) => token);
  }

  /** A key's clock in a unit of work that began at the given count. */
  addToClock(clock: Clock, since: number): Clock {
    if (this.#all.length === 0) return clock;
    return this.after(since).reduce((sum, token) => joinClocks(sum, token.clock(clock.entity, clock.key)), clock);
  }
}
