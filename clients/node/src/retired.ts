/** The filter takes 2 MiB up to 800,000 keys, 8 MiB up to 3.3 million, and then 26 MiB. */
const STAGE_BYTES = [2 << 20, 6 << 20, 18 << 20];
/** Makes a full stage claim under one new key in 500. */
const BITS_FOR_A_KEY = 20;

/** The four numbers that stand for a key's name. */
function hashesOf(name: string): number[] {
  let [first, step] = [2166136261, 0];
  for (let i = 0; i < name.length; i++) {
    first = Math.imul(first ^ name.charCodeAt(i), 16777619);
    step = Math.imul(step ^ (step >>> 15) ^ name.charCodeAt(i), 0x85ebca6b);
  }
  return [1, 2, 3, 4].map((probe) => {
    const x = first + Math.imul(probe, step);
    return Math.imul(x ^ (x >>> 16), 0xc2b2ae35) >>> 0;
  });
}

function bitOf(stage: Uint8Array, hash: number): number {
  return Math.floor((hash / 2 ** 32) * stage.length * 8);
}

/**
 * A Bloom filter of the keys that have had an earlier source. It may claim too many, never too few.
 * A monitor that may have lost events can't judge one that resumes an earlier source, so a new key should not say that it does.
 */
export class RetiredKeys {
  readonly #stages: Uint8Array[] = [];
  /** How many more keys the last stage has room for. */
  #room = 0;

  add(name: string): void {
    const hashes = hashesOf(name);
    if (this.#has(hashes)) return;
    const bytes = STAGE_BYTES[this.#stages.length];
    if (--this.#room <= 0 && bytes) {
      this.#stages.push(new Uint8Array(bytes));
      this.#room = (bytes * 8) / BITS_FOR_A_KEY;
    }
    const stage = this.#stages.at(-1)!;
    for (const hash of hashes) {
      const bit = bitOf(stage, hash);
      stage[bit >> 3]! |= 1 << (bit & 7);
    }
  }

  mayHave(name: string): boolean {
    return this.#stages.length > 0 && this.#has(hashesOf(name));
  }

  #has(hashes: number[]): boolean {
    return this.#stages.some((stage) =>
      hashes.every((hash) => {
        const bit = bitOf(stage, hash);
        return (stage[bit >> 3]! & (1 << (bit & 7))) !== 0;
      }),
    );
  }
}
