import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { DropFilter, markOf } from "../src/filter.js";
import {
  decodeEvent,
  decodeHello,
  decodeQuestions,
  encodeEvent,
  encodeFrame,
  encodeParts,
  encodeReply,
  Kind,
  type Question,
  FrameReader,
  type StampedEvent,
} from "../src/frames.js";
import { type Clock, type EventID, Token } from "../src/index.js";

interface Vectors {
  tokens: { clocks: Clock[]; lossy: boolean; text: string }[];
  joins: { input: string; budget: number; output: string }[];
  damaged: string[];
  events: (StampedEvent & { attrs: string; hex: string })[];
  hello: { hex: string; node: number; retainMs: number };
  splitFilters: { entity: string; key: string; hex: string }[];
  denseFilter: { keys: number; step: number; sha256: string };
}

interface References extends Pick<Vectors, "joins" | "damaged"> {
  tokens: (Vectors["tokens"][number] & { refs: EventID[]; unlisted: EventID[] })[];
  since: { token: string; earlier: string; output: string }[];
  frames: {
    questions: { hex: string; list: Question[] };
    replies: { hex: string; list: { id: number; state: number; parts: { mark: number; token: string }[] }[] };
  };
}

const read = (name: string): unknown =>
  JSON.parse(readFileSync(new URL(`../../../testdata/${name}`, import.meta.url), "utf8"));
const [vectors, references] = [read("vectors.json") as Vectors, read("references.json") as References];

test("tokens read and write as in Go", () => {
  for (const { clocks, lossy, text } of vectors.tokens) {
    assert.equal(Token.of(clocks.toReversed(), lossy).toString(), text);
    const named = clocks.filter(({ key }) => !key.startsWith("\0marks ")); // an earlier release's summary
    assert.deepEqual(Token.parse(text, assert.fail), Token.of(named, lossy || named.length < clocks.length));
  }
});

test("tokens join and shrink as in Go", () => {
  for (const { input, budget, output } of [...vectors.joins, ...references.joins]) {
    assert.equal(Token.parse(input, assert.fail).fit(budget).text, output);
  }
});

test("damage is noticed as in Go", () => {
  for (const text of [...vectors.damaged, ...references.damaged])
    assert.deepEqual(Token.parse(text), Token.of([], true), text);
});

test("a hello reads as in Go", () => {
  const { hex, ...hello } = vectors.hello;
  const reader = new FrameReader();
  const frames = [...Buffer.from(hex, "hex")].flatMap((byte) => reader.push(Buffer.of(byte)));
  assert.deepEqual(
    frames.map(({ payload }) => decodeHello(payload)),
    [hello],
  );
});

test("events and filters are as in Go", () => {
  for (const { attrs, hex, ...event } of vectors.events) {
    assert.equal(encodeEvent(event, attrs).toString("hex"), hex);
    assert.deepEqual(decodeEvent(Buffer.from(hex, "hex")), event);
  }
  for (const { entity, key, hex } of vectors.splitFilters) {
    const filter = new DropFilter();
    filter.add(markOf(entity, key));
    assert.equal(Buffer.concat(filter.encode()).toString("hex"), hex);
  }
  const [dense, { keys, step, sha256 }] = [new DropFilter(), vectors.denseFilter];
  const marks = Array.from({ length: keys }, (_, i) => ({ bucket: 7, fingerprint: Math.imul(i, step) >>> 0 }));
  for (const mark of marks) dense.add(mark);
  assert.ok(marks.every((mark) => dense.has(mark)));
  assert.equal(createHash("sha256").update(Buffer.concat(dense.encode())).digest("hex"), sha256);
});

test("references, questions and replies are as in Go", () => {
  for (const { clocks, lossy, refs, text, unlisted } of references.tokens) {
    assert.equal(Token.of(clocks, lossy, refs).toString(), text);
    assert.deepEqual(Token.parse(text, assert.fail).clock("parcel", "P9").latest, unlisted);
  }
  for (const { token, earlier, output } of references.since)
    assert.equal(Token.parse(token).since(Token.parse(earlier)).toString(), output);
  const { questions, replies } = references.frames;
  assert.deepEqual(decodeQuestions(Buffer.from(questions.hex, "hex").subarray(5)), questions.list);
  const encoded = replies.list.map(({ id, state, parts }) => encodeReply(id, state, encodeParts(parts)));
  assert.equal(encodeFrame(Kind.replies, encoded).toString("hex"), replies.hex);
});
