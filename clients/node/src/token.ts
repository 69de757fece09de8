import { beyond, type Clock, type EventID, isReference, isUnread, joinClocks, joinIDs, LOST, nameOf } from "./clock.js";
import type { Sealer } from "./seal.js";
import { decode, encode, type Fitted } from "./text.js";

const MAX_TEXT = 4 << 20;
/** The key of a clock with no entity, whose references hold for all keys. */
const TUCKED = "\0refs";

/** A causal past: for each of some keys, the events that the next one follows. It is immutable. */
export class Token {
  static readonly empty = Token.of([]);
  /** Makes whatever follows it unsure. */
  static readonly lost = Token.of([], true);

  constructor(
    readonly clocks: ReadonlyMap<string, Clock>,
    /** Keys that are not listed may have had events that were forgotten. */
    readonly lossy: boolean,
    /** The references of every key that is not listed, sorted by source. */
    readonly refs: readonly EventID[] = [],
  ) {}

  static of(clocks: readonly Clock[], lossy = false, refs: readonly EventID[] = []): Token {
    const listed = clocks.filter((clock) => clock.latest.length > 0);
    return new Token(new Map(listed.map((clock) => [nameOf(clock.entity, clock.key), clock])), lossy, refs);
  }

  /** The token that has only some references. To join it adds them to every key. */
  static refer(...refs: EventID[]): Token {
    return Token.of([], false, refs.map((id) => [id] as readonly EventID[]).reduce(joinIDs, []));
  }

  /**
   * Reads a token, or several with commas between, which it joins. It does not throw: damaged text gives a
   * token that makes whatever follows it unsure, where an empty one could cause a false violation.
   */
  static parse(text: string, onDamage?: (cause: string, error: unknown) => void, sealer?: Sealer): Token {
    try {
      if (text.length > MAX_TEXT) throw new Error(`${text.length} bytes, past the limit of ${MAX_TEXT}`);
      const parts = text.split(",").map((part) => part.trim());
      return joinAll(
        parts
          .filter(Boolean)
          .map((part) => decode(part, sealer))
          .map(({ clocks, lossy, refs }) => {
            const tucked = clocks.find(({ entity, key }) => !entity && key === TUCKED);
            const token = Token.of(
              clocks.filter((clock) => clock !== tucked),
              lossy,
              refs,
            );
            return tucked ? token.join(Token.refer(...tucked.latest.filter(isReference))) : token;
          }),
      );
    } catch (error) {
      onDamage?.(`damaged token: ${(error as Error).message}`, error);
      return Token.lost;
    }
  }

  get isEmpty(): boolean {
    return this.clocks.size === 0 && !this.lossy && this.refs.length === 0;
  }

  /** What the token says of the keys that it does not list. */
  get rest(): Token {
    return this.lossy || this.refs.length > 0 ? Token.of([], this.lossy, this.refs) : Token.empty;
  }

  /** What the token knows of a key. */
  clock(entity: string, key: string): Clock {
    const listed = this.clocks.get(nameOf(entity, key));
    return listed ?? { entity, key, latest: this.lossy ? joinIDs(this.refs, [LOST]) : this.refs, hint: 0 };
  }

  /** The token that follows this one and all the others. Giving the most recent last makes for the best hint. */
  join(...others: Token[]): Token {
    return joinAll([this, ...others]);
  }

  /** The token for a message that is about these keys alone. */
  only(entity: string, ...keys: string[]): Token {
    return Token.of(keys.map((key) => this.clock(entity, key)));
  }

  /** The token with each list of entries changed, which must stay sorted. */
  map(change: (ids: readonly EventID[]) => readonly EventID[]): Token {
    const clocks = Array.from(this.clocks.values(), (clock) => ({ ...clock, latest: change(clock.latest) }));
    return Token.of(clocks, this.lossy, change(this.refs));
  }

  /**
   * What a receiver of an earlier token of the same flow still needs, in order to follow this one.
   * That includes every unread reference, since the flow may have heard more from its call meanwhile.
   */
  since(earlier: Token): Token {
    if ((this.lossy && !earlier.lossy) || earlier.isEmpty) return this;
    const refs = newsOf(this.refs, earlier.refs);
    const clocks = pairs(this, earlier).map(([now, before]) => ({ ...now, latest: newsOf(now.latest, before.latest) }));
    const differs = ({ latest }: Clock): boolean => beyond(latest, refs).length + beyond(refs, latest).length > 0;
    return Token.of(clocks.filter(differs), false, refs);
  }

  /** @internal `since`, but it never repeats the other token's events, even if only this one is lossy. */
  beyond(other: Token): Token {
    const { clocks, refs } = new Token(this.clocks, false, this.refs).since(other);
    return new Token(clocks, this.lossy && !other.lossy, refs);
  }

  /** The token as text of at most `budget` bytes. If anything is left out, the text is of a lossy token. */
  fit(budget: number, sealer?: Sealer): Fitted {
    return encode({ clocks: [...this.clocks.values()], lossy: this.lossy, refs: this.refs }, budget, sealer);
  }

  toString(): string {
    return this.fit(Infinity).text;
  }

  toJSON(): string {
    return this.toString();
  }
}

function newsOf(ids: readonly EventID[], known: readonly EventID[]): readonly EventID[] {
  return joinIDs(beyond(ids, known), ids.filter(isUnread));
}

/** What each of two tokens knows of every key that either lists. */
function pairs(a: Token, b: Token): [Clock, Clock][] {
  const all = Array.from(a.clocks.values(), (clock): [Clock, Clock] => [clock, b.clock(clock.entity, clock.key)]);
  for (const [name, clock] of b.clocks) {
    if (!a.clocks.has(name)) all.push([{ ...a.clock(clock.entity, clock.key), hint: clock.hint }, clock]);
  }
  return all;
}

function joinAll(tokens: Token[]): Token {
  if (tokens.length < 2) return tokens[0] ?? Token.empty;
  const half = tokens.length >> 1;
  const [a, b] = [joinAll(tokens.slice(0, half)), joinAll(tokens.slice(half))];
  if (a.isEmpty || b.isEmpty) return a.isEmpty ? b : a;
  const clocks = pairs(a, b).map(([first, second]) => joinClocks(first, second));
  return Token.of(clocks, a.lossy || b.lossy, joinIDs(a.refs, b.refs));
}
