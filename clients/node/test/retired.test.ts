import assert from "node:assert/strict";
import { test } from "node:test";
import { KeyTable } from "../src/keys.js";
import { RetiredKeys } from "../src/retired.js";

test("every evicted key resumes, and hardly any new one", () => {
  const table = new KeyTable("p", 1000);
  const resuming = (from: number, to: number): number => {
    let count = 0;
    for (let key = from; key < to; key++) {
      const state = table.use(`parcel P${key}`, Infinity);
      if (table.mayResume(state)) count++;
    }
    return count;
  };
  resuming(0, 200_000);
  assert.ok(resuming(200_000, 210_000) <= 10);
  assert.equal(resuming(0, 200_000), 200_000);
});

test("hardly any new key resumes after millions of others", () => {
  const retired = new RetiredKeys();
  for (let key = 0; key < 4_000_000; key++) retired.add(`parcel P${key}`);
  const claimed = (from: number): number =>
    Array.from({ length: 10_000 }, (_, i) => `parcel P${from + i}`).filter((name) => retired.mayHave(name)).length;
  assert.deepEqual([claimed(0), claimed(2_000_000), claimed(3_990_000)], [10_000, 10_000, 10_000]);
  assert.ok(claimed(4_000_000) <= 100);
});
