import { type Clock, forget, joinClocks, mayHaveHeard, nameOf } from "./clock.js";
import type { Sealer } from "./seal.js";
import { covered, isSummary, summarizes, surplus } from "./summary.js";
import { decode, encode, type Fitted } from "./text.js";
import { UNOPENED_NAME, unopenedTexts } from "./unopened.js";

const MAX_TEXT = 4 << 20;

/** A causal past: for each of some keys, the events that the next one follows. It is immutable. */
export class Token {
  static readonly empty = Token.of([]);
  /** Makes whatever follows it inconclusive. */
  static readonly lost = Token.of([], true);

  #summaries: readonly Clock[] | undefined;

  constructor(
    readonly clocks: ReadonlyMap<string, Clock>,
    /** Keys that are not listed may have had events that were forgotten. */
    readonly lossy: boolean,
  ) {}

  static of(clocks: readonly Clock[], lossy = false): Token {
    return new Token(new Map(clocks.map((clock) => [nameOf(clock.entity, clock.key), clock])), lossy);
  }

  /**
   * Reads a token, or several with commas between, which it joins. It does not throw: damaged text gives a
   * token that makes whatever follows it inconclusive, where an empty one could cause a false violation.
   */
  static parse(text: string, onDamage?: (cause: string) => void, sealer?: Sealer): Token {
    try {
      if (text.length > MAX_TEXT) throw new Error(`${text.length} bytes, past the limit of ${MAX_TEXT}`);
      const parts = text.split(",").map((part) => part.trim());
      return joinAll(
        parts
          .filter(Boolean)
          .map((part) => decode(part, sealer))
          .map(({ clocks, lossy }) => Token.of(clocks, lossy)),
      );
    } catch (error) {
      onDamage?.(`damaged token: ${(error as Error).message}`);
      return Token.lost;
    }
  }

  get isEmpty(): boolean {
    return this.clocks.size === 0 && !this.lossy;
  }

  /** What the token knows of a key. */
  clock(entity: string, key: string): Clock {
    const listed = this.clocks.get(nameOf(entity, key));
    if (listed) return listed;
    const unlisted = { entity, key, latest: [], hint: 0 };
    return this.lossy || summarizes(this.summaries, entity, key) ? forget(unlisted) : unlisted;
  }

  /** The clocks that mark keys by their digests. */
  get summaries(): readonly Clock[] {
    return (this.#summaries ??= Array.from(this.clocks.values()).filter(isSummary));
  }

  /** This token, with summaries of at most so many keys in all. */
  withSummariesOf(most: number): Token {
    const dropped = surplus(this.summaries, most);
    if (dropped.length === 0) return this;
    return Token.of(
      Array.from(this.clocks.values()).filter((clock) => !dropped.includes(clock)),
      this.lossy,
    );
  }

  /** The token that follows this one and all the others. Giving the most recent last makes for the best hint. */
  join(...others: Token[]): Token {
    return joinAll([this, ...others]);
  }

  /** This token, marked for each key of which the other has news. */
  mayHaveHeard(heard: Token): Token {
    const marks = Array.from(heard.clocks.values(), (clock) =>
      mayHaveHeard(this.clock(clock.entity, clock.key), clock),
    );
    return this.join(
      Token.of(
        marks.filter((clock) => clock.latest.length > 0),
        heard.lossy,
      ),
    );
  }

  /** This token, with the keys that it does not list marked. */
  lossyElsewhere(): Token {
    return new Token(this.clocks, true);
  }

  /** The token for a message that is about these keys alone. */
  only(entity: string, ...keys: string[]): Token {
    const clocks = keys.map((key) => this.clock(entity, key));
    const unopened = this.clocks.get(UNOPENED_NAME);
    return Token.of([...clocks.filter((clock) => clock.latest.length > 0), ...(unopened ? [unopened] : [])]);
  }

  /** What a receiver of an earlier token of the same flow still needs, in order to follow this one. */
  since(earlier: Token): Token {
    if (this.lossy && !earlier.lossy) return this;
    const news = Array.from(this.clocks.values()).filter((clock) => {
      const known = earlier.clock(clock.entity, clock.key);
      return joinClocks(known, clock) !== known;
    });
    return Token.of(news);
  }

  /** The token as text of at most `budget` bytes. If keys are left out, the text is of a lossy token. */
  fit(budget: number, sealer?: Sealer): Fitted {
    const { rest, texts } = this.split();
    if (!texts) return encode(rest.clocks.values(), rest.lossy, budget, sealer);
    if (texts.length >= budget / 2) {
      const { text, omitted } = rest.join(Token.lost).fit(budget, sealer);
      return { text, omitted: omitted + 1 };
    }
    const { text, omitted } = rest.fit(budget - texts.length - 1, sealer);
    return { text: text ? `${text},${texts}` : texts, omitted };
  }

  /** The token without the sealed texts that could not be opened yet, and those texts. */
  split(): { rest: Token; texts: string } {
    const unopened = this.clocks.get(UNOPENED_NAME);
    if (!unopened) return { rest: this, texts: "" };
    const others = new Map(this.clocks);
    others.delete(UNOPENED_NAME);
    return { rest: new Token(others, this.lossy), texts: unopenedTexts(unopened.latest) };
  }

  toString(): string {
    return this.fit(Infinity).text;
  }

  toJSON(): string {
    return this.toString();
  }
}

function joinAll(tokens: Token[]): Token {
  if (tokens.length < 2) return tokens[0] ?? Token.empty;
  const half = tokens.length >> 1;
  const [a, b] = [joinAll(tokens.slice(0, half)), joinAll(tokens.slice(half))];
  if (a.isEmpty || b.isEmpty) return a.isEmpty ? b : a;
  const clocks = new Map<string, Clock>();
  for (const [name, clock] of b.clocks) {
    if (!a.clocks.has(name))
      clocks.set(name, a.clock(clock.entity, clock.key).latest.length > 0 ? forget(clock) : clock);
  }
  for (const [name, clock] of a.clocks) clocks.set(name, joinClocks(clock, b.clock(clock.entity, clock.key)));
  for (const { entity, key } of covered([...a.summaries, ...b.summaries])) clocks.delete(nameOf(entity, key));
  return new Token(clocks, a.lossy || b.lossy);
}
