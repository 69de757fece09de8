/** An answer is late after `LATE_FACTOR` times the usual time, and at least `MIN_LATE_MS`. */
const [MIN_LATE_MS, LATE_FACTOR] = [8, 3];
/** Stands in until some answer has been timed. */
const FIRST_LATE_MS = 100;
const KEPT = 5;

/** The latest times that nodes took to answer. Where all nodes are slow, as in an overload, none is late. */
export class AnswerTimes {
  /** How long an answer may take. */
  limitMs = FIRST_LATE_MS;
  readonly #latest: number[] = [];

  add(tookMs: number): void {
    if (this.#latest.length === KEPT) this.#latest.shift();
    this.#latest.push(tookMs);
    const median = this.#latest.toSorted((a, b) => a - b)[this.#latest.length >> 1]!;
    this.limitMs = Math.max(MIN_LATE_MS, LATE_FACTOR * median);
  }
}

const [REPEAT_COST, FIRST_REPEATS, THRIFT_FACTOR] = [16, 8, 4];
/** A link with more in flight is late through its own queue, which no other node should get too. */
export const MAX_REPEATS = 2048;

/** Each item that is handed over is paid for by `REPEAT_COST` answers, so uneven answers cause few repeats. */
export class RepeatBudget {
  #credit = FIRST_REPEATS * REPEAT_COST;

  earn(): void {
    this.#credit = Math.min(this.#credit + 1, MAX_REPEATS * REPEAT_COST);
  }

  /** How many times as long as usual to wait before handing over so many. */
  thrift(items: number): number {
    return items * REPEAT_COST <= this.#credit ? 1 : THRIFT_FACTOR;
  }

  spend(items: number): void {
    this.#credit = Math.max(0, this.#credit - items * REPEAT_COST);
  }
}
