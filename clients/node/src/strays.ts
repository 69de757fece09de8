import { type Clock, joinClocks, mayHaveHeard, nameOf } from "./clock.js";
import { Token } from "./token.js";

/** Bounds the strays that a client keeps, and so what emitting has to look through. */
const MAX_STRAYS = 128;
/** Bounds what came before a flow's start and is added to its token, which has to fit a header. */
const MAX_EARLIER_KEYS = 16;

/** How a unit of work began, and so which strays may be its own. */
export interface Origin {
  /** It began with a flow. Or else it is work with no flow, which follows all strays. */
  readonly started: boolean;
  /** `Strays.count` then. */
  readonly since: number;
  /** Work with no flow forked it, and may have heard earlier strays. */
  readonly forked: boolean;
}

export const NO_ORIGIN: Origin = { started: false, since: 0, forked: false };

/**
 * The tokens that came back outside any flow. The process did hear of them, but nothing says which unit of work.
 * Work with no flow counts as one, and follows them. A flow that may have made the call is marked for their keys,
 * since the edge might hide a race. Both are lossy once one has been pushed out.
 */
export class Strays {
  /** Numbers the strays of all clients, since a flow belongs to none of them. */
  static count = 0;

  readonly #all: { number: number; token: Token }[] = [];
  /** The latest events that were emitted outside any flow, oldest first. */
  readonly #emitted = new Map<string, { number: number; clock: Clock }>();

  add(token: Token): void {
    this.#all.push({ number: ++Strays.count, token });
    if (this.#all.length <= MAX_STRAYS) return;
    this.#all.shift();
    this.#all[0]!.token = Token.lost; // stands for itself and all before it
  }

  addEvent(clock: Clock): void {
    const name = nameOf(clock.entity, clock.key);
    this.#emitted.delete(name);
    this.#emitted.set(name, { number: ++Strays.count, clock });
    if (this.#emitted.size > MAX_EARLIER_KEYS) this.#emitted.delete(this.#emitted.keys().next().value!);
  }

  get hasEvents(): boolean {
    return this.#emitted.size > 0;
  }

  /** A key's clock in a unit of work. */
  addToClock(clock: Clock, from: Origin): Clock {
    for (const { number, token } of this.#all) {
      if (number > from.since || (from.forked && token.clocks.has(nameOf(clock.entity, clock.key)))) {
        clock = (from.started ? mayHaveHeard : joinClocks)(clock, token.clock(clock.entity, clock.key));
      }
    }
    return clock;
  }

  /** `addToClock` for all keys. */
  addToToken(token: Token, from: Origin): Token {
    const heard = this.#all.filter(({ number }) => number > from.since).map((stray) => stray.token);
    if (from.forked) heard.push(...this.#earlier(from.since).map((clock) => Token.of([clock])));
    if (heard.length === 0) return token;
    return from.started ? token.mayHaveHeard(Token.empty.join(...heard)) : token.join(...heard);
  }

  #earlier(count: number): Clock[] {
    const clocks: Clock[] = [];
    for (const { number, token } of this.#all.toReversed()) {
      for (const clock of number <= count ? token.clocks.values() : []) {
        if (clocks.length === MAX_EARLIER_KEYS) break;
        clocks.push(clock);
      }
    }
    for (const { number, clock } of this.#emitted.values()) if (number <= count) clocks.push(clock);
    return clocks;
  }
}
