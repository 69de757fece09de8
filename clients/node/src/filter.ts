import { Writer } from "./bytes.js";
import { xxh64 } from "./hash.js";

const BUCKETS = 4096;
/** The length of a dense part. So a filter lists about 8 million keys, and never takes over 32 MiB. */
const PART_SIZE = 8 << 10;
const FINGERPRINT_BYTES = 4;
const PROBES = 6;
/** About the size of the frames into which a report is cut. */
const FRAME_BYTES = 1 << 20;

/** Stands for a key. The bucket tells the nodes its shard. */
export interface Mark {
  readonly bucket: number;
  readonly fingerprint: number;
}

export function markOf(entity: string, key: string): Mark {
  const hash = xxh64(Buffer.concat([new Writer(32).text(entity).bytes(), Buffer.from(key)]));
  return { bucket: Number(hash % BigInt(BUCKETS)), fingerprint: Number(hash >> 32n) };
}

function probe(fingerprint: number, i: number): number {
  return (fingerprint + i * ((fingerprint >>> 16) | 1)) & 0xffff;
}

/** The keys of one bucket: their fingerprints in ascending order, or at PART_SIZE a Bloom filter of those. */
class Part {
  #data = Buffer.alloc(16);
  #length = 0;

  get bytes(): Buffer {
    return this.#data.subarray(0, this.#length);
  }

  /** Where a list has the fingerprint, or would. */
  #placeOf(fingerprint: number): number {
    let [low, high] = [0, this.#length / FINGERPRINT_BYTES];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (this.#data.readUInt32BE(middle * FINGERPRINT_BYTES) < fingerprint) low = middle + 1;
      else high = middle;
    }
    return low * FINGERPRINT_BYTES;
  }

  has(fingerprint: number): boolean {
    if (this.#length < PART_SIZE) {
      const place = this.#placeOf(fingerprint);
      return place < this.#length && this.#data.readUInt32BE(place) === fingerprint;
    }
    for (let i = 0; i < PROBES; i++) {
      const bit = probe(fingerprint, i);
      if ((this.#data[bit >> 3]! & (1 << (bit & 7))) === 0) return false;
    }
    return true;
  }

  add(fingerprint: number): void {
    if (this.has(fingerprint)) return;
    if (this.#length + FINGERPRINT_BYTES < PART_SIZE) return this.#insert(fingerprint);
    if (this.#length < PART_SIZE) {
      const list = this.bytes;
      [this.#data, this.#length] = [Buffer.alloc(PART_SIZE), PART_SIZE];
      for (let at = 0; at < list.length; at += FINGERPRINT_BYTES) this.#set(list.readUInt32BE(at));
    }
    this.#set(fingerprint);
  }

  #insert(fingerprint: number): void {
    if (this.#length === this.#data.length) this.#data = Buffer.concat([this.#data], 2 * this.#length);
    const place = this.#placeOf(fingerprint);
    this.#data.copyWithin(place + FINGERPRINT_BYTES, place, this.#length);
    this.#data.writeUInt32BE(fingerprint, place);
    this.#length += FINGERPRINT_BYTES;
  }

  #set(fingerprint: number): void {
    for (let i = 0; i < PROBES; i++) {
      const bit = probe(fingerprint, i);
      this.#data[bit >> 3]! |= 1 << (bit & 7);
    }
  }
}

/** A set of keys, such as those with dropped events. It may claim too many, never too few. */
export class DropFilter {
  readonly #parts = new Map<number, Part>();

  add({ bucket, fingerprint }: Mark): void {
    let part = this.#parts.get(bucket);
    if (!part) this.#parts.set(bucket, (part = new Part()));
    part.add(fingerprint);
  }

  has({ bucket, fingerprint }: Mark): boolean {
    return this.#parts.get(bucket)?.has(fingerprint) ?? false;
  }

  /** Its parts in ascending order, each behind its bucket and its length, cut into pieces that fit a frame. */
  encode(): Buffer[] {
    const pieces = [];
    let [piece, size]: [Buffer[], number] = [[], 0];
    for (const [bucket, { bytes }] of [...this.#parts].toSorted(([a], [b]) => a - b)) {
      piece.push(new Writer(16).uint(bucket).uint(bytes.length).bytes(), bytes);
      size += bytes.length;
      if (size < FRAME_BYTES) continue;
      pieces.push(Buffer.concat(piece));
      [piece, size] = [[], 0];
    }
    return size > 0 ? [...pieces, Buffer.concat(piece)] : pieces;
  }
}

/** So many entities have filters of their own in one report. The rest share that of "", which stands for any. */
const OWN_FILTERS = 16;

/** The keys with a drop whose ID no monitor was told. */
export class UnnamedDrops {
  readonly unreported = new Map<string, DropFilter>();
  /** Keeps a later generation from skipping a dropped event. It never ends, since a monitor may live for any time. */
  #all: DropFilter | undefined;

  add(entity: string, key: string): void {
    const [mark, { unreported }] = [markOf(entity, key), this];
    const owner = unreported.size < OWN_FILTERS || unreported.has(entity) ? entity : "";
    if (!unreported.has(owner)) unreported.set(owner, new DropFilter());
    for (const filter of [(this.#all ??= new DropFilter()), unreported.get(owner)!]) filter.add(mark);
  }

  has(entity: string, key: string): boolean {
    return this.#all?.has(markOf(entity, key)) ?? false;
  }

  /** The payloads of records with all keys that were added since the last call. */
  takeReports(): Buffer[] {
    const filters = [...this.unreported];
    this.unreported.clear();
    return filters.flatMap(([entity, keys]) =>
      keys.encode().map((piece) => new Writer().text(entity).raw(piece).bytes()),
    );
  }
}
