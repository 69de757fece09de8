import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { type Clock, LOST } from "../src/clock.js";
import { currentToken, fork, Token } from "../src/index.js";
import { digestOf, summaryOf } from "../src/summary.js";
import { Hops } from "./hops.js";

// This goes first, since it starts from a process in which all work has had a flow.
test("the current token outside a flow is marked once an event has had none", async (t) => {
  const hops = await Hops.start(t);
  assert.ok(currentToken().isEmpty);
  hops.caller.emit("parcel", "P1", "paid");
  const depot = hops.process();
  depot.import(currentToken().toString(), () => depot.emit("parcel", "P1", "released"));
  assert.equal(await hops.pastOf("released"), "missing");
});

for (const count of [20, 256, 500, 1000, 3000]) {
  test(`a fork's token after an awaited function has emitted on ${count} keys with no flow`, async (t) => {
    const hops = await Hops.start(t);
    const pay = async (key: string): Promise<void> => {
      await turn();
      hops.caller.emit("parcel", key, "paid");
    };
    for (let i = 1; i <= count; i++) await pay(`P${i}`);
    const depot = hops.process();
    const header = fork(() => hops.caller.header());
    assert.ok(header.length <= 4096, "half of 8 KiB is left to other headers");
    const text = count === 1000 ? fork(() => hops.caller.export()) : header;
    assert.deepEqual(
      [`P${count}`, "other"].map((key) => Token.parse(text).clock("parcel", key).latest),
      [[LOST], []],
    );
    if (count > 1000) return assert.ok(text.length < 400);
    depot.import("", () => {
      depot.import(text, () => {});
      depot.emit("parcel", "P1", "released");
    });
    assert.equal(await hops.pastOf("released"), "missing");
  });
}

test("the summaries of one process do not pile up", async (t) => {
  const hops = await Hops.start(t);
  const texts: string[] = [];
  for (let i = 0; i < 256; i++) {
    await turn().then(() => hops.caller.emit("parcel", `P${i}`, "paid"));
    if (i % 32 === 31) texts.push(fork(() => hops.caller.export()));
  }
  const depot = hops.process();
  const past = depot.import("", () => {
    for (const text of texts) depot.import(text, () => {});
    return Token.parse(depot.export());
  });
  assert.equal(past.summaries.length, 1);
  for (let i = 0; i < 256; i++) assert.deepEqual(past.clock("parcel", `P${i}`).latest, [LOST]);
});

test("a short summary keeps its place in a header beside a long one", async (t) => {
  const hops = await Hops.start(t);
  const summary = (entity: string, length: number): Clock =>
    summaryOf(Array.from({ length }, (_, i) => digestOf(entity, `${i}`)));
  const text = hops.caller.requestHeader(Token.of([summary("order", 1000), summary("parcel", 200)]), "insiders");
  assert.deepEqual(
    ["0", "other"].map((key) => Token.parse(text).clock("parcel", key).latest),
    [[LOST], []],
  );
});
