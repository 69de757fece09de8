import { crc32 } from "node:zlib";

/** The HTTP header that carries a token, in requests and in responses. */
export const HEADER = "rove-context";
/** Says that the body may tell more than the token, and which of the token's references stands for that. */
export const NOTE_HEADER = "rove-note";
/** Starts with `KEEPS` in a library's request, and is "whole" in the answer. */
export const STREAM_HEADER = "rove-stream";
export const KEEPS = "keeps";

/** Gives a header's value, or "". */
export type Fields = (name: string) => string;

/** Ends the token of a response that a cache may give to anyone, and that so lacks its caller's past. It is an empty token. */
export const SHARED_MARK = ",r1.AI3vAtI";

/** Whether a text that is to stand for all of its sender's past is only such a token. */
export function isUnjoined(text: string): boolean {
  return text.endsWith(SHARED_MARK) && text.split(",").length === 2;
}

/** Names a reference in `NOTE_HEADER`, and tells an outsider nothing. */
export function digestOf(source: string): string {
  return crc32(source).toString(16).padStart(8, "0");
}

/** The names and values of headers in any of the forms that Node.js has: an object, a flat list, or a list of pairs. */
export function entriesOf(fields: object | null | undefined): [string, unknown][] {
  if (!Array.isArray(fields)) return Object.entries(fields ?? {});
  if (Array.isArray(fields[0])) return fields as [string, unknown][];
  return fields.flatMap((name, i): [string, unknown][] => (i % 2 === 0 ? [[name, fields[i + 1]]] : []));
}

export function fieldsOf(fields: object | null | undefined): Fields {
  const entries = entriesOf(fields);
  return (wanted) =>
    entries.flatMap(([name, value]) => (String(name).toLowerCase() === wanted ? value : [])).join(", ");
}

export function sizeOf(fields: [string, unknown][]): number {
  return fields.flatMap(([name, values]) => [values].flat().map((value) => `${name}: ${value}\r\n`)).join("").length;
}
