import { type Clock, forget, joinClocks, mayHaveHeard, nameOf } from "./clock.js";
import { DropFilter, filterBits } from "./filter.js";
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
  /** The keys that were emitted on outside any flow, oldest first, each with the number of its first event. */
  readonly #emitted = new Map<string, { number: number; clock: Clock }>();
  /** The number of the oldest such key that is no longer listed. */
  #firstForgottenEvent = Infinity;
  /** The keys of the strays that are no longer listed. */
  #pushedOut: DropFilter | undefined;

  add(token: Token): void {
    this.#all.push({ number: ++Strays.count, token });
    if (this.#all.length <= MAX_STRAYS) return;
    for (const { entity, key } of this.#all.shift()!.token.join(this.#all[0]!.token).clocks.values()) {
      (this.#pushedOut ??= new DropFilter()).add(filterBits(entity, key));
    }
    this.#all[0]!.token = Token.lost; // stands for itself and all before it
  }

  addEvent(clock: Clock): void {
    const name = nameOf(clock.entity, clock.key);
    this.#emitted.set(name, { number: this.#emitted.get(name)?.number ?? ++Strays.count, clock });
    if (this.#emitted.size <= MAX_EARLIER_KEYS) return;
    const [oldest, { number }] = this.#emitted.entries().next().value!;
    this.#emitted.delete(oldest);
    this.#firstForgottenEvent = Math.min(this.#firstForgottenEvent, number);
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
    return from.forked && this.#pushedOut?.has(filterBits(clock.entity, clock.key)) ? forget(clock) : clock;
  }

  /** `addToClock` for all keys. If the marks for what came earlier do not fit, it marks every key that is not listed. */
  addToToken(token: Token, from: Origin): { token: Token; fit: boolean } {
    const earlier = from.forked ? this.#earlier(from.since) : [];
    if (!earlier) {
      const clocks = Array.from(token.clocks.values(), (clock) => this.#addEvents(this.addToClock(clock, from)));
      return { token: Token.of(clocks, true), fit: false };
    }
    const heard = this.#all.filter(({ number }) => number > from.since).map((stray) => stray.token);
    heard.push(...earlier.map((clock) => Token.of([clock])));
    if (heard.length === 0) return { token, fit: true };
    return { token: from.started ? token.mayHaveHeard(Token.empty.join(...heard)) : token.join(...heard), fit: true };
  }

  #addEvents(clock: Clock): Clock {
    const emitted = this.#emitted.get(nameOf(clock.entity, clock.key));
    return emitted ? mayHaveHeard(clock, emitted.clock) : clock;
  }

  /** The clocks from before a flow's start, unless they are of too many keys. */
  #earlier(count: number): Clock[] | undefined {
    if (this.#pushedOut || this.#firstForgottenEvent <= count) return undefined;
    const [clocks, keys] = [[] as Clock[], new Set<string>()];
    for (const { number, token } of this.#all) {
      for (const [name, clock] of number <= count ? token.clocks : []) {
        if (keys.add(name).size > MAX_EARLIER_KEYS) return undefined;
        clocks.push(clock);
      }
    }
    for (const { number, clock } of this.#emitted.values()) if (number <= count) clocks.push(clock);
    return clocks;
  }
}
