import { malformed, Reader, Writer } from "./bytes.js";
import type { EventID } from "./clock.js";

/** The kinds of a line's frames and of a ring's records. */
export const Kind = {
  hello: 1,
  events: 2,
  drops: 4,
  goodbye: 6,
  writer: 12,
  questions: 13,
  replies: 14,
  notes: 15,
  end: 16,
  filter: 17,
  again: 32,
  open: 33,
  poll: 34,
  bytes: 35,
  progress: 36,
  secret: 37,
  problem: 38,
  acked: 39,
  look: 40,
  file: 41,
  delivered: 42,
  roll: 43,
  tail: 44,
} as const;
/** What a reply says of a note: nothing, how it stands for the question's key, or all that it will ever have. */
export const State = { unknown: 0, soFar: 1, final: 2 } as const;
export const MAX_EVENT_BYTES = 256 << 10;
const MAX_PAYLOAD = 4 << 20;
const HEADER_BYTES = 5;

/** An event, or the notice of a dropped one, without its attributes. */
export interface StampedEvent extends EventID {
  readonly entity: string;
  readonly key: string;
  readonly type: string;
  readonly after: readonly EventID[];
  readonly hint: number;
  /** It also follows the key's events from this client's earlier sources. */
  readonly resumes: boolean;
  /** It is the notice of a dropped event, and has no type. */
  readonly dropped: boolean;
}

export function encodeEvent(e: StampedEvent, attrs: string): Buffer {
  const writer = new Writer(96 + e.key.length + 32 * e.after.length + attrs.length);
  writer.uint((e.dropped ? 1 : 0) | (e.resumes ? 2 : 0));
  writer.text(e.entity).text(e.key).text(e.source).uint(e.seq).text(e.type).uint(e.hint).uint(e.after.length);
  for (const id of e.after) writer.text(id.source).uint(id.seq);
  return writer.text(attrs).bytes();
}

export function decodeEvent(data: Buffer): StampedEvent {
  const r = new Reader(data);
  const flags = r.uint();
  const head = { entity: r.text(), key: r.text(), source: r.text(), seq: r.uint(), type: r.text(), hint: r.uint() };
  const after = Array.from({ length: r.uint() }, () => ({ source: r.text(), seq: r.wide() }));
  return { ...head, after, dropped: (flags & 1) > 0, resumes: (flags & 2) > 0 };
}

export function encodeFrame(kind: number, parts: readonly Buffer[]): Buffer {
  const frame = Buffer.concat([Buffer.alloc(HEADER_BYTES), ...parts]);
  frame.writeUInt32LE(frame.length - HEADER_BYTES);
  frame[4] = kind;
  return frame;
}

export interface Frame {
  kind: number;
  payload: Buffer;
}

/** Cuts a stream of bytes into frames. */
export class FrameReader {
  #rest: Buffer = Buffer.alloc(0);

  push(chunk: Buffer): Frame[] {
    const frames: Frame[] = [];
    let data = this.#rest.length > 0 ? Buffer.concat([this.#rest, chunk]) : chunk;
    while (data.length >= HEADER_BYTES) {
      const end = HEADER_BYTES + data.readUInt32LE();
      if (end > HEADER_BYTES + MAX_PAYLOAD) throw malformed();
      if (end > data.length) break;
      frames.push({ kind: data[4]!, payload: data.subarray(HEADER_BYTES, end) });
      data = data.subarray(end);
    }
    this.#rest = data;
    return frames;
  }
}

export interface Hello {
  node: number;
  /** How long the node recognises a repeated event of any entity. 0 means for ever. */
  retainMs: number;
  /** The entities with a short retention of their own, if there are any. All others then have the usual one. */
  entities?: { brief: Map<string, number>; usualMs: number };
}

/** `retainMs` for one entity, with Infinity for ever. */
export function retainOf({ retainMs, entities }: Hello, entity: string): number {
  return (entities ? (entities.brief.get(entity) ?? entities.usualMs) : retainMs) || Infinity;
}

export function decodeHello(payload: Buffer): Hello {
  const reader = new Reader(payload);
  const hello: Hello = { node: reader.uint(), retainMs: reader.uint() };
  if (reader.done) return hello;
  hello.entities = { usualMs: reader.uint(), brief: new Map() };
  for (let count = reader.uint(); count > 0; count--) hello.entities.brief.set(reader.text(), reader.uint());
  return hello;
}

/** A node asks what a call has told of a key. */
export interface Question {
  id: number;
  writer: string;
  call: number;
  mark: number;
  entity: string;
  key: string;
}

export function decodeQuestions(payload: Buffer): Question[] {
  const questions: Question[] = [];
  for (const r = new Reader(payload); !r.done;) {
    questions.push({ id: r.uint(), writer: r.text(), call: r.wide(), mark: r.wide(), entity: r.text(), key: r.text() });
  }
  return questions;
}

export function encodeParts(parts: readonly { mark: number; token: string }[]): Buffer {
  const writer = new Writer().uint(parts.length);
  for (const { mark, token } of parts) writer.uint(mark).text(token);
  return Buffer.from(writer.bytes());
}

export function encodeReply(id: number, state: number, parts: Buffer): Buffer {
  return Buffer.concat([new Writer(16).uint(id).uint(state).bytes(), parts]);
}
