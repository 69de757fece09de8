import { type Clock, forget, joinClocks, nameOf } from "./clock.js";
import { DropFilter, markOf } from "./filter.js";
import { type Body, Flow, NO_ORIGIN, type Origin, strays } from "./flow.js";
import { type Keeper, MAX_FLOW_KEYS } from "./gains.js";
import type { Notes, OpenNote } from "./notes.js";
import { Token } from "./token.js";

/** A token names so many keys of work with no flow. For any more it refers to that work's endless call. */
const MAX_NAMED_KEYS = 16;

interface Entry {
  readonly clock: Clock;
  /** `strays.count` at its last change. */
  readonly at: number;
}

/** The clocks of keys, in bounded memory. Those that find no room are known only as having had one. */
class History {
  readonly #entries = new Map<string, Entry>();
  /** The entries that changed last, and one more. */
  #latest: Entry[] = [];
  #others: DropFilter | undefined;

  add(given: Clock): void {
    const { entity, key } = given;
    const [name, entry] = [nameOf(entity, key), { clock: this.join(given, 0), at: ++strays.count }];
    if (this.#entries.has(name) || this.#entries.size < MAX_FLOW_KEYS) this.#entries.set(name, entry);
    else (this.#others ??= new DropFilter()).add(markOf(entity, key));
    this.#latest = this.#latest.filter(({ clock }) => clock.key !== key || clock.entity !== entity);
    if (this.#latest.push(entry) > MAX_NAMED_KEYS + 1) this.#latest.shift();
  }

  changedSince(count: number): boolean {
    return (this.#latest.at(-1)?.at ?? 0) > count;
  }

  latestSince(count: number): Clock[] {
    return this.#latest.filter(({ at }) => at > count).map(({ clock }) => clock);
  }

  /** A clock that also follows what its key has had, if that has changed since a count. */
  join(clock: Clock, count: number): Clock {
    if (!this.changedSince(count)) return clock;
    const entry = this.#entries.get(nameOf(clock.entity, clock.key));
    if (entry) return entry.at > count ? joinClocks(clock, entry.clock) : clock;
    return this.#others?.has(markOf(clock.entity, clock.key)) ? forget(clock) : clock;
  }

  /** Marks a clock if `join` has news for it. Following that might invent an edge, and ignoring it might lose one. */
  mark(clock: Clock, count: number): Clock {
    return this.join(clock, count) === clock ? clock : forget(clock);
  }

  get token(): Token {
    return Token.of(
      Array.from(this.#entries.values(), ({ clock }) => clock),
      !!this.#others,
    );
  }
}

/**
 * What a process has heard and emitted outside any flow, where nothing says which unit of work did.
 * Work with no flow counts as one, and follows the replies. Any flow that may go on from that work is unsure of them.
 * In turn, work with no flow may have lost one, so it is unsure once a flow has anything that it would miss.
 */
export class Strays {
  readonly #replies = new History();
  readonly #events = new History();
  /** What the replies said of all keys. */
  readonly #rest = new Flow(Token.empty, NO_ORIGIN);
  #restAt = 0;
  #restChanges = 0;
  #endless: OpenNote | undefined;
  #flowsHavePast = false;
  /** A flow has a past beyond the process's own events. */
  flowsHaveHeard = false;

  constructor(
    private readonly notes: Notes,
    private readonly keeper: Keeper,
  ) {}

  noteFlow({ follows, replies }: Origin, heard: boolean): void {
    if (follows || replies === Infinity) return; // it is no work's own flow
    this.#flowsHavePast = true;
    this.flowsHaveHeard ||= heard;
  }

  absorb(token: Token): void {
    for (const clock of token.clocks.values()) this.#replies.add(clock);
    this.#rest.absorb(token.rest, this.keeper);
    this.#restSince(0);
  }

  hold(body: Body): void {
    this.#rest.hold(body, this.keeper);
  }

  release(body: Body): void {
    this.#rest.release(body);
  }

  addEvent(clock: Clock): void {
    this.#events.add(clock);
  }

  /** Whether what holds for all keys has grown since a count. It does so all the time while a body arrives. */
  #restSince(count: number): boolean {
    const growing = !this.#rest.arriving.isEmpty || this.#rest.changes > this.#restChanges;
    if (growing) [this.#restAt, this.#restChanges] = [++strays.count, this.#rest.changes];
    return this.#restAt > count;
  }

  /** What a unit of work adds to all its keys. */
  #restFor({ follows, replies }: Origin): Token {
    if (!this.#restSince(replies)) return Token.empty;
    return follows ? this.#rest.token : this.#reference;
  }

  get #reference(): Token {
    this.#endless ??= this.notes.open((about) => {
      if (about) {
        const clock = this.#rest.clock(about.entity, about.key);
        return [[0, Token.of([this.#events.join(this.#replies.join(clock, 0), 0)])]];
      }
      this.#endless = undefined;
      return [[0, this.#replies.token.join(this.#events.token, this.#rest.token)]];
    }, []);
    return Token.refer(this.#endless.id);
  }

  #withReplies(clock: Clock, { follows, replies }: Origin): Clock {
    return follows ? this.#replies.join(clock, replies) : this.#replies.mark(clock, replies);
  }

  /** What an event of a unit of work follows. It follows the process's own events anyway. */
  addToClock(clock: Clock, from: Origin): Clock {
    const rest = this.#restFor(from).join(from.follows && this.flowsHaveHeard ? Token.lost : Token.empty);
    return this.#withReplies(rest.isEmpty ? clock : joinClocks(clock, rest.clock(clock.entity, clock.key)), from);
  }

  /** What another process follows if a unit of work calls it. */
  addToToken(given: Token, from: Origin): Token {
    const token = given.join(this.#restFor(from), from.follows && this.#flowsHavePast ? Token.lost : Token.empty);
    const lists = [this.#replies.latestSince(from.replies), this.#events.latestSince(from.events)];
    if (lists.every((list) => list.length === 0)) return token;
    const named = lists.flat().map(({ entity, key }) => token.clock(entity, key));
    const clocks = [...token.clocks.values(), ...named].map((clock) =>
      this.#events.mark(this.#withReplies(clock, from), from.events),
    );
    const rest = lists.some((list) => list.length > MAX_NAMED_KEYS) ? token.rest.join(this.#reference) : token;
    return Token.of(clocks, rest.lossy, rest.refs);
  }

  get hasEvents(): boolean {
    return this.#events.changedSince(0);
  }
}
