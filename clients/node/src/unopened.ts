// A client can't open a sealed token until a node has told it the cluster's secret, and it must not wait for that.
// So it keeps the text as a source in the clock of a key that no event has, which every join and copy of a token
// preserves. An event follows such sources until a node has answered, which is before it is sent.
import { type Clock, type EventID, nameOf } from "./clock.js";
import { OtherSecret, type Sealer } from "./seal.js";
import { decode } from "./text.js";

export const UNOPENED_KEY = "\0unopened";
export const UNOPENED_NAME = nameOf("", UNOPENED_KEY);
const PREFIX = "\0sealed ";
/** Bounds what such texts add to one event. */
export const MAX_UNOPENED_BYTES = 16 << 10;

/** The clock that keeps one token's text, if the sealer lacks its secret. */
export function keepUnopened(text: string, sealer: Sealer): Clock | undefined {
  try {
    decode(text, sealer);
  } catch (error) {
    if (error instanceof OtherSecret) {
      return { entity: "", key: UNOPENED_KEY, latest: [{ source: PREFIX + text, seq: 1 }], hint: 0 };
    }
  }
  return undefined;
}

export function isUnopened({ source }: EventID): boolean {
  return source.startsWith(PREFIX);
}

/** The texts among some sources, with commas between. */
export function unopenedTexts(ids: readonly EventID[]): string {
  return ids
    .filter(isUnopened)
    .map(({ source }) => source.slice(PREFIX.length))
    .join();
}
