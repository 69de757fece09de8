import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { currentToken, fork } from "../src/index.js";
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

test("known bug: a fork is not marked for the older keys of a function that was awaited with no flow", async (t) => {
  const hops = await Hops.start(t);
  const pay = async (key: string): Promise<void> => {
    await turn();
    hops.caller.emit("parcel", key, "paid");
  };
  for (let i = 1; i <= 20; i++) await pay(`P${i}`);
  const depot = hops.process();
  const text = fork(() => hops.caller.export());
  depot.import(text, () => depot.emit("parcel", "P1", "released"));
  assert.equal(await hops.pastOf("released"), "", "the bug is gone, so expect a mark and update the README");
});
