import assert from "node:assert/strict";
import { test } from "node:test";
import { toJSON } from "../src/attrs.js";

test("collections keep their members", () => {
  const attrs = { set: new Set(["XX", new Set([1])]), map: new Map([[7, new Date(0)]]), bytes: Uint8Array.of(1) };
  assert.equal(toJSON(attrs), `{"set":["XX",[1]],"map":{"7":"1970-01-01T00:00:00.000Z"},"bytes":[1]}`);
  assert.equal(toJSON({ error: new RangeError("late") }), `{"error":{"name":"RangeError","message":"late"}}`);
});

test("a value whose content can't be written is an error, and never an empty object", () => {
  const cycle = new Set<unknown>();
  for (const value of [new Map([[{}, 1]]), new Set([1]).values(), Promise.resolve(), new WeakSet(), cycle.add(cycle)])
    assert.ok(toJSON({ value }) instanceof Error);
});
