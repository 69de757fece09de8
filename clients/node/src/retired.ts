/** 2 MiB, which the system hands out as it is written. */
const BITS = 1 << 24;

/** The three bits that stand for a key's name. */
function bitsOf(name: string): number[] {
  let [first, step] = [2166136261, 0];
  for (let i = 0; i < name.length; i++) {
    first = Math.imul(first ^ name.charCodeAt(i), 16777619);
    step = Math.imul(step ^ (step >>> 15) ^ name.charCodeAt(i), 0x85ebca6b);
  }
  return [1, 2, 3].map((probe) => {
    const x = first + Math.imul(probe, step);
    return Math.imul(x ^ (x >>> 16), 0xc2b2ae35) >>> 8;
  });
}

/**
 * A Bloom filter of the keys that have had an earlier source. It may claim too many, never too few.
 * A monitor that may have lost events can't judge one that resumes an earlier source, so a new key should not say that it does.
 */
export class RetiredKeys {
  #bitmap: Uint8Array | undefined;

  add(name: string): void {
    this.#bitmap ??= new Uint8Array(BITS / 8);
    for (const bit of bitsOf(name)) this.#bitmap[bit >> 3]! |= 1 << (bit & 7);
  }

  mayHave(name: string): boolean {
    const bitmap = this.#bitmap;
    return bitmap !== undefined && bitsOf(name).every((bit) => (bitmap[bit >> 3]! & (1 << (bit & 7))) !== 0);
  }
}
