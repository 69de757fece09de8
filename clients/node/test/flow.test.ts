import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { all, fetcher, fork, handler, HEADER } from "../src/index.js";
import { connect, FakeNode, serve } from "./fake.js";

const responses: Record<string, (response: ServerResponse) => void> = {
  "an empty response": (response) => response.end(),
  "a proxy's headers": (response) => response.writeHead(201, { [HEADER]: "" }).end(),
  "a proxy's raw headers": (response) => response.writeHead(201, "Made", ["Rove-Context", ""]).end(),
};
for (const [name, respond] of Object.entries(responses)) {
  test(`order flows through a request and ${name}`, async (t) => {
    const node = await FakeNode.start(t);
    const [caller, callee] = [connect(t, [node]), connect(t, [node])];
    const url = await serve(
      t,
      handler(callee, (request, response) => {
        request.resume().on("end", () => {
          callee.emit("parcel", "P1", "paid");
          respond(response);
        });
      }),
    );
    await fork(async () => {
      caller.emit("parcel", "P1", "cleared");
      await fetcher(caller)(url, { method: "POST", body: "x".repeat(1 << 20) });
      caller.emit("parcel", "P1", "released");
    });
    await Promise.all([caller.flush(), callee.flush()]);
    assert.deepEqual([node.past("P1", "paid"), node.past("P1", "released")], [["cleared"], ["cleared", "paid"]]);
  });
}

test("branches are concurrent, and a wide join stays within 128 bytes", async (t) => {
  const node = await FakeNode.start(t);
  const [gateway, last] = [connect(t, [node]), connect(t, [node])];
  const workers = Array.from({ length: 20 }, () => connect(t, [node], { name: "scanner" }));
  const text = await fork(async () => {
    await all(workers.map((worker) => () => worker.emit("parcel", "P1", "scanned")));
    return gateway.export();
  });
  last.import(text, () => last.emit("parcel", "P1", "delivered"));
  await Promise.all([gateway, last, ...workers].map((client) => client.flush()));
  assert.ok(text.length <= 128);
  assert.ok(node.events.every((e) => e.type !== "scanned" || e.after.length === 0));
  assert.deepEqual(node.past("P1", "delivered"), ["rove.join", ...workers.map(() => "scanned")]);
});

test("a forgotten edge is never silent", async (t) => {
  const node = await FakeNode.start(t);
  const [depot, hub] = [connect(t, [node]), connect(t, [node])];
  const [whole, cut] = fork(() => {
    for (let i = 1000; i < 3000; i++) depot.emit("parcel", `P${i}`, "loaded");
    return [depot.export(), depot.header()];
  });
  hub.import(whole, () => hub.emit("parcel", "P2998", "unloaded"));
  hub.import(cut, () => ["P1000", "P2999"].map((key) => hub.emit("parcel", key, "unloaded")));
  hub.import(whole.slice(0, 100), () => hub.emit("parcel", "P1001", "unloaded"));
  hub.absorb(whole);
  await Promise.all([depot.flush(), hub.flush()]);
  const pasts = ["P2998", "P1000", "P2999", "P1001"].map((key) => node.past(key, "unloaded").join());
  assert.deepEqual(pasts, ["loaded", "loaded", "missing", "missing"]);
  assert.deepEqual([depot.stats().forgotten, hub.stats().forgotten], [1, 2]);
});
