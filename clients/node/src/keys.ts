import { RetiredKeys } from "./retired.js";

/** This process's place in one key's order. */
export interface KeyState {
  readonly name: string;
  readonly source: string;
  seq: number;
  /** The other sources' events that the latest event followed. */
  followed: string;
  usedAt: number;
}

/**
 * Numbers each key's events, in bounded memory. The keys that were least recently used are evicted.
 * One that returns gets a source of a later generation, which the monitor puts after the earlier ones.
 */
export class KeyTable {
  readonly #states = new Map<string, KeyState>();
  readonly #retired = new RetiredKeys();
  #generation = 0;
  evicted = 0;
  #source: string;

  constructor(
    private readonly process: string,
    private readonly limit: number,
  ) {
    this.#source = `${process}#0`;
  }

  /** The cluster keeps the key for at least `retainMs`. */
  use(name: string, retainMs: number): KeyState {
    const [known, now] = [this.#states.get(name), performance.now()];
    // The cluster may have forgotten the key, and would then wait for this source's earlier events.
    if (known && now - known.usedAt > retainMs) this.#evict(known);
    if (!known && this.#states.size >= this.limit) this.#makeRoom();
    const state = this.#states.delete(name) ? known! : { name, source: this.#source, seq: 0, followed: "", usedAt: 0 };
    state.usedAt = now;
    this.#states.set(name, state);
    return state;
  }

  /** Whether a key may have had an earlier source. */
  mayResume(state: KeyState): boolean {
    return this.#retired.mayHave(state.name);
  }

  #makeRoom(): void {
    // A Map is slow to find its first entry after many deletions, so one search serves several evictions.
    const keep = this.limit - 1 - Math.min(this.limit >> 4, 256);
    for (const oldest of this.#states.values()) {
      if (this.#states.size <= keep) break;
      this.#evict(oldest);
    }
  }

  #evict(state: KeyState): void {
    this.#states.delete(state.name);
    this.evicted++;
    this.#retired.add(state.name);
    if (state.source === this.#source) this.#source = `${this.process}#${++this.#generation}`;
  }
}
