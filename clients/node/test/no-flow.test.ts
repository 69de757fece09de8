import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { inFlow } from "../src/flow.js";
import { all, currentToken, fork, Token } from "../src/index.js";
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

/** Has work with no flow hear of a payment for each of so many parcels, from P1 on. */
function hear(hops: Hops, kind: "replies" | "events", count: number): void {
  const bank = hops.process();
  for (let i = 1; i <= count; i++) {
    if (kind === "events") hops.caller.emit("parcel", `P${i}`, "paid");
    else hops.caller.absorb(bank.emitAfter(Token.empty, "parcel", `P${i}`, "paid").token.toString());
  }
}

for (const [name, start] of Object.entries({ fork, all: (work: () => unknown) => all([work]) })) {
  test(`${name} after an event outside any flow marks the callee`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(({ response, pay }) => [pay(), response.end()]);
    hops.caller.emit("parcel", "P1", "cleared");
    await start(() => hops.call(url));
    assert.equal(await hops.pastOf("paid"), "missing");
  });
}

for (const [past, release] of Object.entries({
  paid: (hops: Hops) => hops.release(),
  missing: (hops: Hops) => fork(() => hops.release()),
})) {
  test(`a reply to nested branches of no flow gives the past "${past}"`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(({ response, pay }) => [pay(), response.end()]);
    await all([() => all([() => hops.call(url)])]);
    assert.equal(await release(hops), past);
  });
}

/** The past of a release of each of the parcels in another process, after a token. */
async function pastsAfter(hops: Hops, text: string, ...keys: string[]): Promise<string[]> {
  const depot = hops.process();
  depot.import(text, () => keys.map((key) => depot.emit("parcel", key, "released")));
  await hops.pastOf("released");
  return keys.map((key) => hops.node.past(key, "released").join());
}

for (const kind of ["replies", "events"] as const) {
  for (const count of [1, 16, 17, 200, 12_000]) {
    test(`a fork after ${count} ${kind} outside any flow is unsure of just their keys`, async (t) => {
      const hops = await Hops.start(t);
      const { caller } = hops;
      hear(hops, kind, count);
      const header = fork(() => (caller.emit("parcel", "own", "paid"), caller.header()));
      assert.ok(header.length < 1000 && header.startsWith(count > 16 ? "r2." : "r1."));
      const pasts = await pastsAfter(hops, header, "P1", `P${(count >> 3) * 7 + 1}`, "own", "other");
      assert.deepEqual(pasts, ["missing", "missing", "paid", ""]);
      assert.equal(
        caller.import("", () => caller.export()),
        "",
      );
    });
  }

  test(`the note of ${kind} outside any flow outlives its process`, async (t) => {
    const hops = await Hops.start(t);
    hear(hops, kind, 200);
    const header = fork(() => hops.caller.header());
    await hops.caller.close();
    const depot = hops.process();
    depot.import(header, () => ["P1", "other"].map((key) => depot.emit("parcel", key, "released")));
    await depot.flush();
    assert.deepEqual([hops.node.past("P1", "released"), hops.node.past("other", "released")], [["missing"], []]);
  });
}

test("a fork from no flow is marked for a reply of long ago", async (t) => {
  const hops = await Hops.start(t);
  hear(hops, "replies", 200);
  assert.equal(await fork(() => hops.release()), "missing");
});

for (const count of [1, 200]) {
  test(`a handler that was under way is unsure of ${count} replies that had lost their flow`, async (t) => {
    const hops = await Hops.start(t);
    const text = hops.caller.import("", () => {
      inFlow(undefined, () => hear(hops, "replies", count));
      return hops.caller.export();
    });
    assert.deepEqual(await pastsAfter(hops, text, "P1", "other"), ["missing", ""]);
  });

  for (const [name, start] of Object.entries({ fork, all: (work: () => string) => all([work]).then(String) })) {
    test(`${name} marks a key that it has met, after ${count} events outside any flow`, async (t) => {
      const hops = await Hops.start(t);
      const row = hops.process().emitAfter(Token.empty, "parcel", "P1", "cleared").token.toString();
      hear(hops, "events", count);
      const text = await start(() => (hops.caller.absorb(row), hops.caller.export()));
      assert.deepEqual(await pastsAfter(hops, text, "P1"), ["cleared,missing"]);
    });
  }
}

test("work with no flow follows a stream that it has read, and its forks are unsure of one that it is reading", async (t) => {
  const hops = await Hops.start(t);
  const ending = new EventEmitter();
  const url = await hops.service(async ({ rove, request, response }) => {
    response.flushHeaders();
    await turn();
    rove.emit("parcel", request.url!.slice(1), "paid");
    response.write("paid");
    if (request.url === "/P2") await once(ending, "end");
    response.end();
  });
  await (await hops.call(`${url}/P1`)).text();
  assert.equal(await hops.release(), "paid");
  await (await hops.call(`${url}/P2`)).body!.getReader().read();
  const text = fork(() => hops.caller.export());
  assert.deepEqual(await pastsAfter(hops, text, "P2", "other"), ["missing", ""]);
  ending.emit("end");
});
