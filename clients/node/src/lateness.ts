/** An answer is late after `LATE_FACTOR` times the usual time, and at least `MIN_LATE_MS`. */
const [MIN_LATE_MS, LATE_FACTOR] = [8, 3];
/** Stands in until some answer has been timed. */
const FIRST_LATE_MS = 250;
const KEPT = 5;
/** Each hand-over doubles the limit, and each timed answer takes some back. So uneven answers cause few repeats. */
const [MAX_STRETCH, STRETCH_DECAY] = [4, 1 / 64];

/** The latest times that nodes took to answer. Where all nodes are slow, as in an overload, none is late. */
export class AnswerTimes {
  readonly #latest: number[] = [];
  #limitMs = FIRST_LATE_MS;
  #stretch = 1;

  /** How long an answer may take. */
  get limitMs(): number {
    return this.#limitMs * this.#stretch;
  }

  add(tookMs: number): void {
    if (this.#latest.length === KEPT) this.#latest.shift();
    this.#latest.push(tookMs);
    const median = this.#latest.toSorted((a, b) => a - b)[this.#latest.length >> 1]!;
    this.#limitMs = Math.max(MIN_LATE_MS, LATE_FACTOR * median);
    this.#stretch = Math.max(1, this.#stretch * (1 - STRETCH_DECAY));
  }

  /** Takes note that some answers were late. */
  handedOver(): void {
    this.#stretch = Math.min(2 * this.#stretch, MAX_STRETCH);
  }
}
