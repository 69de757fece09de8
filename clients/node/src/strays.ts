import { type Clock, forget, joinClocks, mayHaveHeard, nameOf } from "./clock.js";
import { DropFilter, filterBits } from "./filter.js";
import { digestOf, summaryOf } from "./summary.js";
import { Token } from "./token.js";
import { MAX_EARLIER_KEYS, type Trail } from "./trail.js";

/** Bounds the strays that a client keeps, and so what emitting has to look through. */
const MAX_STRAYS = 128;
/** Bounds the older keys that a fork's token marks by their digests to what 7,000 bytes have room for. */
const MAX_SUMMARY_KEYS = 1000;
/** How many keys a filter holds before it claims over one stranger in three million. */
const MAX_SURE_FILTER_KEYS = 100_000;

/** How a unit of work began, and so which strays may be its own. */
export interface Origin {
  /** It began with a flow. Or else it is work with no flow, which follows all strays. */
  readonly started: boolean;
  /** `Strays.count` then. */
  readonly since: number;
  /** Work with no flow forked it, and may have heard earlier strays. */
  readonly forked: boolean;
  /** What that work is known to have heard and emitted. */
  readonly trail?: Trail | undefined;
}

export const NO_ORIGIN: Origin = { started: false, since: 0, forked: false };

/** The keys that are no longer listed. */
class PushedOut {
  #filter: DropFilter | undefined;
  #count = 0;

  add({ entity, key }: Clock): void {
    (this.#filter ??= new DropFilter()).add(filterBits(entity, key));
    this.#count++;
  }

  get isEmpty(): boolean {
    return this.#count === 0;
  }

  /** Once it is too full to be sure, it answers only for work whose own trail has overrun. */
  has({ entity, key }: Clock, overran = false): boolean {
    return (overran || this.#count <= MAX_SURE_FILTER_KEYS) && !!this.#filter?.has(filterBits(entity, key));
  }
}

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
  readonly #olderReplies = new PushedOut();
  readonly #olderEvents = new PushedOut();
  /** The digest of each key of a stray or an event, with the number of its first, until they are too many. */
  readonly #digests = new Map<string, number>();

  /** `isLatest` says whether a clock has this process's latest event of its key. */
  constructor(private readonly isLatest: (clock: Clock) => boolean) {}

  add(token: Token): void {
    this.#all.push({ number: ++Strays.count, token });
    for (const clock of token.clocks.values()) this.#noteKey(clock);
    if (this.#all.length <= MAX_STRAYS) return;
    for (const clock of this.#all.shift()!.token.join(this.#all[0]!.token).clocks.values())
      this.#olderReplies.add(clock);
    this.#all[0]!.token = Token.lost; // stands for itself and all before it
  }

  addEvent(clock: Clock): void {
    const name = nameOf(clock.entity, clock.key);
    this.#emitted.set(name, { number: this.#emitted.get(name)?.number ?? ++Strays.count, clock });
    this.#noteKey(clock);
    if (this.#emitted.size <= MAX_EARLIER_KEYS) return;
    const [oldestName, oldest] = this.#emitted.entries().next().value!;
    this.#emitted.delete(oldestName);
    this.#olderEvents.add(oldest.clock);
  }

  #noteKey({ entity, key }: Clock): void {
    if (entity === "" || this.#digests.size > MAX_SUMMARY_KEYS) return;
    const digest = digestOf(entity, key);
    if (!this.#digests.has(digest)) this.#digests.set(digest, Strays.count);
  }

  /**
   * Marks the keys of all strays and events from before a fork, unless the token lists them or they are too many.
   * A job that goes on working with no flow soon has too many, and then lengthens no token.
   */
  #withSummary(token: Token, from: Origin): Token {
    if (!from.forked || this.#digests.size > MAX_SUMMARY_KEYS || token.lossy) return token;
    const digests = Array.from(this.#digests).flatMap(([digest, number]) => (number <= from.since ? [digest] : []));
    const listed = digests.length <= MAX_EARLIER_KEYS && this.#olderReplies.isEmpty && this.#olderEvents.isEmpty;
    return listed || digests.length === 0 ? token : Token.of([...token.clocks.values(), summaryOf(digests)]);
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
    if (from.trail) clock = mayHaveHeard(clock, from.trail.replies.token.clock(clock.entity, clock.key));
    return from.forked && this.#olderReplies.has(clock, from.trail?.replies.overran) ? forget(clock) : clock;
  }

  /** `addToClock` for all keys. If the marks for the work's own trail do not fit, it marks every key that is not listed. */
  addToToken(given: Token, from: Origin): { token: Token; fit: boolean } {
    const heard = this.#all.filter(({ number }) => number > from.since).map((stray) => stray.token);
    if (!from.started) return { token: this.#withEvents(given.join(...heard), from), fit: true };
    let token = given;
    if (from.forked && (this.#all.length > 0 || this.hasEvents || from.trail)) {
      const clocks = Array.from(token.clocks.values(), (clock) => this.addToClock(clock, from));
      token = this.#withEvents(Token.of(clocks, token.lossy), from);
      const { replies, events } = from.trail ?? {};
      if (replies?.overran || events?.overran) return { token: token.lossyElsewhere(), fit: false };
      heard.push(...this.#latestBefore(from.since).map((clock) => Token.of([clock])));
      if (replies && events) heard.push(replies.token, events.token);
    }
    if (heard.length > 0) token = token.mayHaveHeard(Token.empty.join(...heard));
    return { token: this.#withSummary(token, from), fit: true };
  }

  /** Marks the listed keys that may lack an event which was emitted outside any flow. */
  #withEvents(token: Token, from: Origin): Token {
    if (!this.hasEvents) return token;
    const overran = !from.started || from.trail?.events.overran;
    const clocks = Array.from(token.clocks, ([name, clock]) => {
      const emitted = this.#emitted.get(name);
      if (emitted) return mayHaveHeard(clock, emitted.clock);
      return this.#olderEvents.has(clock, overran) && !this.isLatest(clock) ? forget(clock) : clock;
    });
    return Token.of(clocks, token.lossy);
  }

  /** The clocks of the keys that were named last before a flow's start. */
  #latestBefore(count: number): Clock[] {
    const clocks = Array.from(this.#emitted.values())
      .filter(({ number }) => number <= count)
      .map(({ clock }) => clock);
    const keys = new Set<string>();
    for (const { number, token } of this.#all.toReversed()) {
      for (const [name, clock] of number <= count ? token.clocks : []) {
        if (keys.add(name).size > MAX_EARLIER_KEYS) return clocks;
        clocks.push(clock);
      }
    }
    return clocks;
  }
}
