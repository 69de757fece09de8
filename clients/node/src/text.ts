import { crc32 } from "node:zlib";
import { compareText, malformed, Reader, Writer } from "./bytes.js";
import { type Clock, compareClocks, type EventID, isReference } from "./clock.js";
import { SEAL_BYTES, type Sealer } from "./seal.js";

/** The length that one key's token should not pass. */
export const KEY_BUDGET = 128;
/** A token with references has a prefix of its own, so that a reader which knows of none takes it for lossy. */
const [PREFIX, REFS_PREFIX, SEALED_PREFIX] = ["r1.", "r2.", "s1."];
const [LOSSY, HAS_REFS] = [1, 2];
const CHECKSUM_BYTES = 4;
const CHANGED = "it was cut short or changed on the way";
/** Starts the key of a clock in which an earlier release marks many keys. */
const SUMMARY = "\0marks ";

interface Content {
  clocks: Clock[];
  lossy: boolean;
  refs: readonly EventID[];
}

/** A token's text, and how many keys and references had to be left out of it. */
export interface Fitted {
  text: string;
  omitted: number;
}

/** Writes a token as text of at most `budget` bytes, which is sealed if a sealer is given. */
export function encode({ clocks, lossy, refs }: Content, budget = Infinity, sealer?: Sealer): Fitted {
  if (clocks.length + refs.length === 0 && !lossy) return { text: "", omitted: 0 };
  const body = new Writer().uint(0);
  const seen = new Map<string, number>();
  const name = (text: string): Writer => {
    const index = seen.get(text);
    if (index !== undefined) return body.uint(2 * index + 1);
    seen.set(text, seen.size);
    return body.text(text, 2);
  };
  const fits = (ids: readonly EventID[]): boolean => {
    body.uint(ids.length);
    for (const id of ids) name(id.source).uint(id.seq);
    return PREFIX.length + Math.ceil(((body.length + CHECKSUM_BYTES + (sealer ? SEAL_BYTES : 0)) * 4) / 3) <= budget;
  };
  if (refs.length > 0 && !fits(refs)) {
    const { text, omitted } = encode({ clocks, lossy: true, refs: [] }, budget, sealer);
    return { text, omitted: omitted + refs.length };
  }
  let omitted = clocks.length;
  for (const clock of clocks.toSorted(compareClocks)) {
    const before = body.length;
    name(clock.entity).text(clock.key).uint(clock.hint);
    if (!fits(clock.latest)) {
      body.length = before;
      break;
    }
    omitted--;
  }
  const data = Buffer.concat([body.bytes()], body.length + CHECKSUM_BYTES);
  data[0] = (lossy || omitted > 0 ? LOSSY : 0) | (refs.length > 0 ? HAS_REFS : 0);
  data.writeUInt32LE(crc32(data.subarray(0, body.length)), body.length);
  const [prefix, bytes] = sealer ? [SEALED_PREFIX, sealer.seal(data)] : [prefixFor(data), data];
  return { text: prefix + bytes.toString("base64url"), omitted };
}

function prefixFor(data: Buffer): string {
  return data[0]! & HAS_REFS ? REFS_PREFIX : PREFIX;
}

/** Whether text starts as a token that is not sealed. */
export function isPlain(text: string): boolean {
  return text.startsWith(PREFIX) || text.startsWith(REFS_PREFIX);
}

/** Reads one token's text, and throws if it is damaged. */
export function decode(text: string, sealer?: Sealer): Content {
  const [prefix, encoded] = [text.slice(0, PREFIX.length), text.slice(PREFIX.length)];
  if (!isPlain(text) && prefix !== SEALED_PREFIX) throw new Error(`it does not start with "r1." or "r2."`);
  let data: Buffer = Buffer.from(encoded, "base64url");
  if (data.toString("base64url") !== encoded) throw new Error(CHANGED);
  if (prefix === SEALED_PREFIX) {
    if (!sealer) throw new Error("it is sealed, and only a client's import() or absorb() can read it");
    data = sealer.open(data);
  } else if (prefix !== prefixFor(data)) throw new Error(CHANGED);
  const end = data.length - CHECKSUM_BYTES;
  if (end < 1 || crc32(data.subarray(0, end)) !== data.readUInt32LE(end)) throw new Error(CHANGED);
  const [reader, names] = [new Reader(data.subarray(0, end)), [] as string[]];
  const flags = reader.uint();
  const refs = flags & HAS_REFS ? readIDs(reader, names) : [];
  if (flags > (LOSSY | HAS_REFS) || !refs.every(isReference)) throw malformed();
  const all: Clock[] = [];
  while (!reader.done) {
    const [entity, key, hint] = [readName(reader, names), reader.text(), reader.uint()];
    const [clock, previous] = [{ entity, key, latest: readIDs(reader, names), hint }, all.at(-1)];
    if (hint > 0xffffffff || (previous && compareClocks(previous, clock) >= 0)) throw malformed();
    all.push(clock);
  }
  const clocks = all.filter(({ entity, key }) => entity !== "" || !key.startsWith(SUMMARY));
  return { clocks, lossy: (flags & LOSSY) > 0 || clocks.length < all.length, refs };
}

function readIDs(reader: Reader, names: string[]): EventID[] {
  const [count, ids] = [reader.uint(), [] as EventID[]];
  if (count === 0) throw malformed();
  while (ids.length < count) {
    const id = { source: readName(reader, names), seq: reader.uint() };
    if (id.seq === 0 || compareText(id.source, ids.at(-1)?.source ?? "") <= 0) throw malformed();
    ids.push(id);
  }
  return ids;
}

function readName(reader: Reader, names: string[]): string {
  const n = reader.uint();
  if (n % 2 === 0) names.push(reader.text(n / 2));
  const name = n % 2 === 0 ? names.at(-1) : names[(n - 1) / 2];
  if (name === undefined) throw malformed();
  return name;
}
