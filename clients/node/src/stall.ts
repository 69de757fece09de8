/** How long new items must have gone through alone. */
const PROOF_MS = 1000;

/**
 * Tells the stall of some keys from an outage of all, by the order of the answers to events and notices.
 *
 * An acknowledgement alone shows nothing, since it may be the first after an outage. So only a retry can make a client
 * drop stalled events: one that follows a new item's acknowledgement, when for a second only new items have gone through.
 */
export class Stall {
  /** An item has got a retry since a stalled one last went through. */
  #begun = false;
  /** When the first new item went through, and whether one has since the last retry. */
  #since = Infinity;
  #passed = false;
  #proven = false;

  /** Follows an answer that asks for an item again. */
  retried(now: number): void {
    this.#proven ||= this.#passed && now - this.#since >= PROOF_MS;
    [this.#begun, this.#passed] = [true, false];
  }

  /** Follows any other answer. */
  taken(wasStalled: boolean, now: number): void {
    if (wasStalled) [this.#begun, this.#since, this.#passed, this.#proven] = [false, Infinity, false, false];
    else if (this.#begun) [this.#since, this.#passed] = [Math.min(this.#since, now), true];
  }

  /** Returns whether there has been such a retry since the last call. */
  takeProof(): boolean {
    const proven = this.#proven;
    this.#proven = false;
    return proven;
  }
}
