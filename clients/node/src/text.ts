import { crc32 } from "node:zlib";
import { compareText, malformed, Reader, Writer } from "./bytes.js";
import { type Clock, compareClocks, type EventID } from "./clock.js";
import { SEAL_BYTES, type Sealer } from "./seal.js";
import { isSummary } from "./summary.js";

/** The length that one key's token should not pass. */
export const KEY_BUDGET = 128;
const [PREFIX, SEALED_PREFIX] = ["r1.", "s1."];
const CHECKSUM_BYTES = 4;
const CHANGED = "it was cut short or changed on the way";

/** A token's text, and how many keys had to be left out of it. */
export interface Fitted {
  text: string;
  omitted: number;
}

/** Writes clocks as text of at most `budget` bytes, which is sealed if a sealer is given. */
export function encode(clocks: Iterable<Clock>, lossy: boolean, budget = Infinity, sealer?: Sealer): Fitted {
  const sorted = Array.from(clocks).toSorted(compareClocks);
  if (sorted.length === 0 && !lossy) return { text: "", omitted: 0 };
  const body = new Writer().uint(0);
  const seen = new Map<string, number>();
  const name = (text: string): Writer => {
    const index = seen.get(text);
    if (index !== undefined) return body.uint(2 * index + 1);
    seen.set(text, seen.size);
    return body.text(text, 2);
  };
  let omitted = sorted.length;
  for (const clock of sorted) {
    const before = body.length;
    name(clock.entity).text(clock.key).uint(clock.hint).uint(clock.latest.length);
    for (const id of clock.latest) name(id.source).uint(id.seq);
    if (PREFIX.length + Math.ceil(((body.length + CHECKSUM_BYTES + (sealer ? SEAL_BYTES : 0)) * 4) / 3) > budget) {
      // A summary must not push out a key that the work has met, nor a shorter summary.
      const [longest] = sorted.filter(isSummary).toSorted((a, b) => b.key.length - a.key.length);
      if (longest)
        return encode(
          sorted.filter((other) => other !== longest),
          lossy,
          budget,
          sealer,
        );
      body.length = before;
      break;
    }
    omitted--;
  }
  const data = Buffer.concat([body.bytes()], body.length + CHECKSUM_BYTES);
  data[0] = lossy || omitted > 0 ? 1 : 0;
  data.writeUInt32LE(crc32(data.subarray(0, body.length)), body.length);
  const text = sealer ? SEALED_PREFIX + sealer.seal(data).toString("base64url") : PREFIX + data.toString("base64url");
  return { text, omitted };
}

/** Whether text starts as a token that is not sealed. */
export function isPlain(text: string): boolean {
  return text.startsWith(PREFIX);
}

/** Reads one token's text, and throws if it is damaged. */
export function decode(text: string, sealer?: Sealer): { clocks: Clock[]; lossy: boolean } {
  const [prefix, encoded] = [text.slice(0, PREFIX.length), text.slice(PREFIX.length)];
  if (prefix !== PREFIX && prefix !== SEALED_PREFIX) throw new Error(`it does not start with "${PREFIX}"`);
  let data: Buffer = Buffer.from(encoded, "base64url");
  if (data.toString("base64url") !== encoded) throw new Error(CHANGED);
  if (prefix === SEALED_PREFIX) {
    if (!sealer) throw new Error("it is sealed, and only a client's import() or absorb() can read it");
    data = sealer.open(data);
  }
  const end = data.length - CHECKSUM_BYTES;
  if (end < 1 || crc32(data.subarray(0, end)) !== data.readUInt32LE(end)) throw new Error(CHANGED);
  const reader = new Reader(data.subarray(0, end));
  const flags = reader.uint();
  if (flags > 1) throw malformed();
  const clocks: Clock[] = [];
  for (const names: string[] = []; !reader.done;) {
    const clock = readClock(reader, names);
    const previous = clocks.at(-1);
    if (previous && compareClocks(previous, clock) >= 0) throw malformed();
    clocks.push(clock);
  }
  return { clocks, lossy: flags === 1 };
}

function readClock(reader: Reader, names: string[]): Clock {
  const [entity, key, hint, count] = [readName(reader, names), reader.text(), reader.uint(), reader.uint()];
  if (hint > 0xffffffff || count === 0) throw malformed();
  const latest: EventID[] = [];
  while (latest.length < count) {
    const id = { source: readName(reader, names), seq: reader.uint() };
    if (id.seq === 0 || compareText(id.source, latest.at(-1)?.source ?? "") <= 0) throw malformed();
    latest.push(id);
  }
  return { entity, key, latest, hint };
}

function readName(reader: Reader, names: string[]): string {
  const n = reader.uint();
  if (n % 2 === 0) names.push(reader.text(n / 2));
  const name = n % 2 === 0 ? names.at(-1) : names[(n - 1) / 2];
  if (name === undefined) throw malformed();
  return name;
}
