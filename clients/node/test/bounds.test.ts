import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { all, fork, Token } from "../src/index.js";
import { Hops, plainGet } from "./hops.js";

const isMarked = (token: Token, key: string): boolean =>
  token.clock("parcel", key).latest.some(({ source }) => source === "lost-context");

/** Has work with no flow hear of a payment for each of so many parcels, from P1 on. */
function hear(hops: Hops, kind: "replies" | "events", count: number): void {
  const bank = hops.process();
  for (let i = 1; i <= count; i++) {
    if (kind === "events") hops.caller.emit("parcel", `P${i}`, "paid");
    else hops.caller.absorb(bank.emitAfter(Token.empty, "parcel", `P${i}`, "paid").token.toString());
  }
}

test("a fork from no flow is marked for a reply of long ago", async (t) => {
  const hops = await Hops.start(t);
  hear(hops, "replies", 200);
  assert.equal(await fork(() => hops.release()), "missing");
});

for (const kind of ["replies", "events"] as const) {
  for (const count of [16, 17, 200]) {
    test(`a fork's token after ${count} ${kind} outside any flow`, async (t) => {
      const hops = await Hops.start(t);
      const { caller } = hops;
      hear(hops, kind, count);
      const token = fork(() => [caller.emit("parcel", "own", "paid"), Token.parse(caller.export())] as const)[1];
      assert.deepEqual(
        ["P1", "own", "other"].map((key) => isMarked(token, key)),
        [true, false, count > 16],
      );
      assert.equal(
        caller.import("", () => caller.export()),
        "",
      );
    });
  }
}

test("a fork's token is marked for a key that work with no flow has emitted on again", async (t) => {
  const hops = await Hops.start(t);
  hear(hops, "events", 1);
  const later = fork(async () => [await Promise.resolve(), hops.caller.export()] as const);
  hear(hops, "events", 1);
  assert.ok(isMarked(Token.parse((await later)[1]), "P1"));
});

for (const body of ["label", undefined]) {
  test(`a handler's own trailer follows the body "${body}"`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(({ response }) => {
      response.writeHead(200).addTrailers({ checksum: "abc" });
      response.end(body);
    });
    const answer = await plainGet(url, {});
    assert.equal(Buffer.concat(await answer.toArray()).toString(), body ?? "");
    assert.deepEqual({ ...answer.trailers }, { checksum: "abc" });
  });
}

for (const kind of ["replies", "events"] as const) {
  test(`a background job's ${kind} outside any flow leave the forks of other work alone`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(({ rove, response }) => [rove.emit("parcel", "other", "paid"), response.end()]);
    await turn().then(() => hear(hops, kind, 200));
    const token = await fork(() => hops.call(url).then(() => Token.parse(hops.caller.export())));
    assert.ok(!token.lossy && !isMarked(token, "other"));
  });
}

test("a fork is marked after calls outside any flow about many keys", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ rove, request, response }) => [
    rove.emit("parcel", request.url!.slice(1), "paid"),
    response.end(),
  ]);
  await Promise.all(Array.from({ length: 40 }, (_, i) => hops.call(`${url}/P${i}`)));
  assert.ok(fork(() => hops.caller.past()).lossy);
});

for (const count of [1, 200]) {
  for (const [name, start] of Object.entries({ fork, all: (work: () => Token) => all([work]).then(([one]) => one!) })) {
    test(`${name} marks a key that it has met, after ${count} events outside any flow`, async (t) => {
      const hops = await Hops.start(t);
      const row = hops.process().emitAfter(Token.empty, "parcel", "P1", "cleared").token.toString();
      hear(hops, "events", count);
      const token = await start(() => {
        hops.caller.absorb(row);
        return hops.caller.past();
      });
      assert.ok(isMarked(token, "P1"));
    });
  }
}

test("a fork from no flow is marked while a stream is read in part", async (t) => {
  const hops = await Hops.start(t);
  const ending = new EventEmitter();
  const url = await hops.service(async ({ response, pay }) => {
    response.flushHeaders();
    await turn();
    pay();
    response.write("paid");
    await once(ending, "end");
    response.end();
  });
  const reader = (await hops.call(url)).body!.getReader();
  await reader.read();
  assert.equal(await fork(() => hops.release()), "missing");
  ending.emit("end");
  await reader.read();
  assert.ok(!fork(() => hops.caller.past()).lossy);
});
