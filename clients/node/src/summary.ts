import { crc32 } from "node:zlib";
import { type Clock, LOST } from "./clock.js";

/**
 * A summary marks many keys in little room. It is the clock of a key that no event has, whose name holds their digests,
 * so every reader keeps it. Like `lossy`, it holds for the keys that its token does not list.
 */
const PREFIX = "\0marks ";
const DIGEST_LENGTH = 5;

/** Stands for a key in a summary. It has 30 bits. */
export function digestOf(entity: string, key: string): string {
  const sum = Buffer.alloc(4);
  sum.writeUInt32LE(crc32(`${entity}\0${key}`));
  return sum.toString("base64url").slice(0, DIGEST_LENGTH);
}

export function summaryOf(digests: readonly string[]): Clock {
  return { entity: "", key: PREFIX + digests.join(""), latest: [LOST], hint: 0 };
}

export function isSummary({ entity, key }: Clock): boolean {
  return entity === "" && key.startsWith(PREFIX);
}

/** The summaries with which a longer one begins. A process's summary only grows at its end, so one of them is enough. */
export function covered(summaries: readonly Clock[]): Clock[] {
  return summaries.filter(({ key }) => summaries.some((other) => other.key !== key && other.key.startsWith(key)));
}

/** The summaries to leave out, from the longest, so that the others have at most so many digests in all. */
export function surplus(summaries: readonly Clock[], most: number): Clock[] {
  let digests = 0;
  return summaries
    .toSorted((a, b) => a.key.length - b.key.length)
    .filter(({ key }) => (digests += (key.length - PREFIX.length) / DIGEST_LENGTH) > most);
}

/** The digests of all the summaries, one after another. */
export function summarized(summaries: readonly Clock[]): string {
  return summaries
    .map(({ key }) => key.slice(PREFIX.length, key.length - ((key.length - PREFIX.length) % DIGEST_LENGTH)))
    .join("");
}

export function summarizes(summaries: readonly Clock[], entity: string, key: string): boolean {
  if (entity === "" || summaries.length === 0) return false;
  const digest = digestOf(entity, key);
  return summaries.some(({ key: digests }) => {
    for (let i = PREFIX.length; i < digests.length; i += DIGEST_LENGTH) if (digests.startsWith(digest, i)) return true;
    return false;
  });
}
