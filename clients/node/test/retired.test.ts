import assert from "node:assert/strict";
import { test } from "node:test";
import { KeyTable } from "../src/keys.js";

test("every evicted key resumes, and hardly any new one", () => {
  const table = new KeyTable("p", 1000);
  const resuming = (from: number, to: number): number => {
    let count = 0;
    for (let key = from; key < to; key++) {
      const state = table.hold(`parcel P${key}`, Infinity);
      if (table.mayResume(state)) count++;
      table.release(state);
    }
    return count;
  };
  resuming(0, 200_000);
  assert.ok(resuming(200_000, 210_000) <= 10);
  assert.equal(resuming(0, 200_000), 200_000);
});
