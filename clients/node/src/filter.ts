const SIZE = 256 << 10;

/** A Bloom filter of keys with dropped events. It may claim too many, never too few. */
export class DropFilter {
  readonly bytes = Buffer.alloc(SIZE);

  add(entity: string, key: string): void {
    for (const bit of filterBits(entity, key)) this.bytes[bit >> 3]! |= 1 << (bit & 7);
  }

  has(entity: string, key: string): boolean {
    return filterBits(entity, key).every((bit) => this.bytes[bit >> 3]! & (1 << (bit & 7)));
  }
}

/** Uses 32-bit FNV-1a and MurmurHash3's finaliser, as the nodes do. */
export function filterBits(entity: string, key: string): number[] {
  let hash = 2166136261;
  for (const byte of Buffer.from(`${entity}\0${key}`)) hash = Math.imul(hash ^ byte, 16777619);
  return [0, 1, 2, 3].map((probe) => {
    let x = (hash + Math.imul(probe, 0x9e3779b9)) | 0;
    x = Math.imul(x ^ (x >>> 16), 0x85ebca6b);
    x = Math.imul(x ^ (x >>> 13), 0xc2b2ae35);
    return ((x ^ (x >>> 16)) >>> 0) % (SIZE * 8);
  });
}

const UNNAMED_MS = 24 * 3600 * 1000;
const UNNAMED_ENTITIES = 8;

/**
 * Keys with a drop whose ID their monitor was not told, and which a later generation would skip.
 * They are kept by entity, so that a flood of events for a misspelled entity harms no other.
 */
export class UnnamedDrops {
  readonly #filters = new Map<string, DropFilter>();
  #until = 0;

  add(entity: string, key: string): void {
    const owner = this.#filters.has(entity) || this.#filters.size < UNNAMED_ENTITIES ? entity : "";
    const filter = this.#filters.get(owner) ?? new DropFilter();
    filter.add(entity, key);
    this.#filters.set(owner, filter);
    this.#until = performance.now() + UNNAMED_MS;
  }

  has(entity: string, key: string): boolean {
    if (this.#filters.size > 0 && performance.now() > this.#until) this.#filters.clear();
    return (this.#filters.get(entity) ?? this.#filters.get(""))?.has(entity, key) ?? false;
  }
}
