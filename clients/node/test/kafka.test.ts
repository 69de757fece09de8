import assert from "node:assert/strict";
import { test } from "node:test";
import { kafkaRecord, Token } from "../src/index.js";

test("a record has the same token as in Go", () => {
  const text = "r2.AgFAP2thZmthOm9yZGVycy8zLzE3MDAwMDAwMDAwMDA_NDIC6FgezQ";
  assert.equal(kafkaRecord("orders", 3, "42", "1700000000000"), text);
  assert.equal(kafkaRecord("orders", 3, -1, 0), String(Token.lost));
});
