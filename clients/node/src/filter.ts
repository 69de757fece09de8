import { Writer } from "./bytes.js";

const SIZE = 2 << 20;
const SHAPE_BYTES = 32;
const SHAPE_BITS = SHAPE_BYTES * 256;
const POSITION_BYTES = 3;
/** The filter that claims every key. */
const EVERYTHING = Buffer.of(0xff);

/** A Bloom filter of keys, such as those with dropped events. It may claim too many, never too few. */
export class DropFilter {
  readonly #bitmap = Buffer.alloc(SIZE);
  /** The bits that are set, while a list of them is shorter than the bitmap. */
  #positions: number[] | undefined = [];

  add(bits: number[]): void {
    for (const bit of bits) {
      if (this.#has(bit)) continue;
      this.#bitmap[bit >> 3]! |= 1 << (bit & 7);
      this.#positions?.push(bit);
    }
    if ((this.#positions?.length ?? 0) * POSITION_BYTES >= SIZE) this.#positions = undefined;
  }

  #has(bit: number): boolean {
    return (this.#bitmap[bit >> 3]! & (1 << (bit & 7))) !== 0;
  }

  has(bits: number[]): boolean {
    return bits.every((bit) => this.#has(bit));
  }

  /** The shorter of its two forms. */
  encode(): Buffer {
    if (!this.#positions) return this.#bitmap;
    const list = Buffer.alloc(this.#positions.length * POSITION_BYTES);
    const sorted = Uint32Array.from(this.#positions).toSorted();
    sorted.forEach((bit, i) => list.writeUIntBE(bit, i * POSITION_BYTES, POSITION_BYTES));
    return list;
  }
}

/** The bits that stand for a key, as the nodes work them out: four from its hash, and then its shape. */
export function filterBits(entity: string, key: string): number[] {
  const bytes = Buffer.from(key);
  let hash = 2166136261;
  for (const part of [Buffer.from(`${entity}\0`), bytes]) {
    for (const byte of part) hash = Math.imul(hash ^ byte, 16777619);
  }
  const bits = [0, 1, 2, 3].map((probe) => {
    let x = (hash + Math.imul(probe, 0x9e3779b9)) | 0;
    x = Math.imul(x ^ (x >>> 16), 0x85ebca6b);
    x = Math.imul(x ^ (x >>> 13), 0xc2b2ae35);
    return SHAPE_BITS + (((x ^ (x >>> 16)) >>> 0) % (SIZE * 8 - SHAPE_BITS));
  });
  for (let i = 0; i <= bytes.length && i < SHAPE_BYTES; i++) bits.push(i * 256 + (bytes[i] ?? 0));
  return bits;
}

/** So many entities have filters of their own. Later ones share one pair, and those past the limit also lose their names. */
const OWN_FILTERS = 8;
const MAX_ENTITIES = 256;
/** Bounds the bytes that the copies of a shared filter take in one report. */
const MAX_SHARED_REPORT = 4 << 20;

interface FilterPair {
  /**
   * Keeps the client's later generations from skipping a dropped event, which the monitor would allow.
   * It never ends, since other clients can keep a monitor alive for any time.
   */
  readonly all: DropFilter;
  unreported?: DropFilter | undefined;
}

/** The keys with a drop whose ID no monitor was told, by entity. The entity "" stands for all that are not listed. */
export class UnnamedDrops {
  readonly #pairs = new Map<string, FilterPair>();
  #shared: FilterPair | undefined;

  #find(entity: string): FilterPair | undefined {
    return this.#pairs.get(entity) ?? this.#pairs.get("");
  }

  #open(entity: string): FilterPair {
    const { size } = this.#pairs;
    const pair = (size < MAX_ENTITIES && this.#shared) || { all: new DropFilter() };
    if (size === OWN_FILTERS) this.#shared = pair;
    this.#pairs.set(size < MAX_ENTITIES ? entity : "", pair);
    return pair;
  }

  add(entity: string, key: string): void {
    const [pair, bits] = [this.#find(entity) ?? this.#open(entity), filterBits(entity, key)];
    pair.all.add(bits);
    pair.unreported ??= new DropFilter();
    pair.unreported.add(bits);
  }

  has(entity: string, key: string): boolean {
    const pair = this.#find(entity);
    return pair !== undefined && pair.all.has(filterBits(entity, key));
  }

  /** The payloads of filter frames, with all keys that were added since the last call. */
  takeReports(): Buffer[] {
    let shared = this.#shared?.unreported?.encode();
    if (shared && shared.length * (this.#pairs.size - OWN_FILTERS) > MAX_SHARED_REPORT) shared = EVERYTHING;
    const reports = [];
    for (const [entity, pair] of this.#pairs) {
      const filter = pair === this.#shared ? shared : pair.unreported?.encode();
      if (filter) reports.push(Buffer.concat([new Writer(32).text(entity).bytes(), filter]));
      pair.unreported = undefined;
    }
    return reports;
  }
}
