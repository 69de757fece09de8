import assert from "node:assert/strict";
import { test } from "node:test";
import { fork, Token } from "../src/index.js";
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
