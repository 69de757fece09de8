import { Token } from "./token.js";

const MAX_WRITER = 200;

/**
 * The text of a token that follows the events which `rove connect` makes of a record. A consumer imports it beside the
 * record's header, and a producer absorbs it once the record is written. The timestamp is in Unix milliseconds.
 */
export function kafkaRecord(
  topic: string,
  partition: number,
  offset: number | bigint | string,
  timestamp: number | bigint | string,
): string {
  const writer = `kafka:${topic}/${partition}/${timestamp}`;
  const valid = /^\d+$/.test(`${offset}`) && writer.length <= MAX_WRITER;
  return String(valid ? Token.refer({ source: `?${writer}?${offset}`, seq: 2 }) : Token.lost);
}
