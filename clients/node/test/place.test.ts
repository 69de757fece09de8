import assert from "node:assert/strict";
import { statSync } from "node:fs";
import { test } from "node:test";
import { complete } from "../src/options.js";
import { findPlace } from "../src/place.js";
import { spool } from "./fake.js";

test("only the last directory of a nested spool is private", (t) => {
  const parent = `${spool(t)}/rove`;
  const mask = process.umask(0o022);
  t.after(() => void process.umask(mask));
  findPlace({ ...complete({}), spool: `${parent}/prod/` });
  assert.equal(statSync(parent).mode & 0o7777, 0o755);
  assert.equal(statSync(`${parent}/prod`).mode & 0o7777, 0o1700);
});
