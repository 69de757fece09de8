import { RetiredKeys } from "./retired.js";

/** This process's place in one key's order. */
export interface KeyState {
  readonly name: string;
  readonly source: string;
  seq: number;
  /** The other sources' events that the latest event followed. */
  followed: string;
  /** Unfinished events and notices. */
  holds: number;
  /** When it last became idle. */
  idleAt: number;
}

/**
 * Numbers each key's events, in bounded memory. Only keys with nothing unanswered are evicted, least recently
 * used first. One that returns gets a source of a later generation, which the monitor puts after the earlier ones.
 */
export class KeyTable {
  readonly #held = new Map<string, KeyState>();
  readonly #idle = new Map<string, KeyState>();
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
  hold(name: string, retainMs: number): KeyState {
    const idle = this.#idle.get(name);
    // The cluster may have forgotten the key, and would then wait for this source's earlier events.
    if (idle && performance.now() - idle.idleAt > retainMs) this.#evict(idle);
    const state = this.#held.get(name) ??
      this.#idle.get(name) ?? { name, source: this.#source, seq: 0, followed: "", holds: 0, idleAt: 0 };
    if (state.holds++ === 0) {
      this.#idle.delete(name);
      this.#held.set(name, state);
    }
    return state;
  }

  /** Whether a key may have had an earlier source. */
  mayResume(state: KeyState): boolean {
    return this.#retired.mayHave(state.name);
  }

  release(state: KeyState): void {
    if (--state.holds > 0) return;
    this.#held.delete(state.name);
    state.idleAt = performance.now();
    this.#idle.set(state.name, state);
    if (this.#idle.size <= this.limit) return;
    // A Map is slow to find its first entry after many deletions, so one search serves several evictions.
    const keep = this.limit - Math.min(this.limit >> 4, 256);
    for (const oldest of this.#idle.values()) {
      if (this.#idle.size <= keep) break;
      this.#evict(oldest);
    }
  }

  #evict(state: KeyState): void {
    this.#idle.delete(state.name);
    this.evicted++;
    this.#retired.add(state.name);
    if (state.source === this.#source) this.#source = `${this.process}#${++this.#generation}`;
  }
}
