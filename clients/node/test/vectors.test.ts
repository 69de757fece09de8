import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { DropFilter, filterBits } from "../src/filter.js";
import { type Answer, decodeAnswers, decodeHello, encodeEvent, FrameReader, type StampedEvent } from "../src/frames.js";
import { type Clock, Token } from "../src/index.js";

interface Vectors {
  tokens: { clocks: Clock[]; lossy: boolean; text: string }[];
  joins: { input: string; budget: number; output: string }[];
  damaged: string[];
  events: (StampedEvent & { attrs: string; hex: string })[];
  hello: { hex: string; node: number; retainMs: number };
  answers: { hex: string; list: Answer[] };
  splitFilters: { entity: string; key: string; hex: string }[];
  denseFilter: { keys: number; step: number; sha256: string };
}

const vectors = JSON.parse(readFileSync(new URL("../../../testdata/vectors.json", import.meta.url), "utf8")) as Vectors;

test("tokens read and write as in Go", () => {
  for (const { clocks, lossy, text } of vectors.tokens) {
    assert.equal(Token.of(clocks.toReversed(), lossy).toString(), text);
    assert.deepEqual(Token.parse(text, assert.fail), Token.of(clocks, lossy));
  }
});

test("tokens join and shrink as in Go", () => {
  for (const { input, budget, output } of vectors.joins)
    assert.equal(Token.parse(input, assert.fail).fit(budget).text, output);
});

test("damage is noticed as in Go", () => {
  for (const text of vectors.damaged) assert.deepEqual(Token.parse(text), Token.of([], true), text);
});

test("a hello reads as in Go", () => {
  const { hex, ...hello } = vectors.hello;
  assert.deepEqual(new FrameReader().push(Buffer.from(hex, "hex")).map(decodeHello), [hello]);
});

test("events, answers and filters are as in Go", () => {
  for (const event of vectors.events) assert.equal(encodeEvent(event, event.attrs).toString("hex"), event.hex);
  const reader = new FrameReader();
  const frames = [...Buffer.from(vectors.answers.hex, "hex")].flatMap((byte) => reader.push(Buffer.of(byte)));
  assert.deepEqual(
    frames.flatMap((frame) => decodeAnswers(frame.payload)),
    vectors.answers.list,
  );
  for (const { entity, key, hex } of vectors.splitFilters) {
    const filter = new DropFilter();
    filter.add(filterBits(entity, key));
    assert.equal(Buffer.concat(filter.encode()).toString("hex"), hex);
  }
  const [dense, { keys, step, sha256 }] = [new DropFilter(), vectors.denseFilter];
  const marks = Array.from({ length: keys }, (_, i) => ({ bucket: 7, fingerprint: Math.imul(i, step) >>> 0 }));
  for (const mark of marks) dense.add(mark);
  assert.ok(marks.every((mark) => dense.has(mark)));
  assert.equal(createHash("sha256").update(Buffer.concat(dense.encode())).digest("hex"), sha256);
});
