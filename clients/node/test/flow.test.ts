import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { all, currentToken, fetcher, fork, handler, HEADER, Token } from "../src/index.js";
import { connect, FakeNode, serve } from "./fake.js";
import { Hops } from "./hops.js";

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
  assert.deepEqual(
    node.past("P1", "delivered"),
    workers.map(() => "scanned"),
  );
});

test("what does not fit a header goes through a note, and a forgotten edge is never silent", async (t) => {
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
  assert.deepEqual(pasts, ["loaded", "loaded", "loaded", "missing"]);
  assert.deepEqual([depot.stats().forgotten, hub.stats().forgotten], [0, 2]);
});

test("messages with one token stay concurrent, and their importer follows them", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response, pay }) => [pay(), response.end()]);
  await hops.caller.import("", async () => {
    await hops.caller.import("", () => hops.call(url));
    assert.equal(await hops.caller.import("", () => hops.release()), "");
    assert.equal(currentToken().clock("parcel", "P1").latest.length, 2);
  });
});

test("emitting does not copy a wide flow", async (t) => {
  const rove = connect(t, [await FakeNode.start(t)]);
  fork(() => {
    for (let i = 0; i < 100; i++) rove.emit("parcel", `P${i}`, "scanned");
    const walks = t.mock.fn(Map.prototype.entries);
    Object.assign(currentToken().clocks, { [Symbol.iterator]: walks });
    rove.emit("parcel", "P1", "loaded");
    assert.equal(walks.mock.callCount(), 0);
    assert.equal(currentToken().clock("parcel", "P1").latest[0]!.seq, 2);
  });
});

test("a response has the events that a branch imported", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(async ({ rove, response, pay }) => {
    await all([() => rove.import("", pay)]);
    response.end();
  });
  assert.equal(await fork(() => hops.call(url).then(() => hops.release())), "paid");
});

test("a response does not echo its caller's past, which a cache would give to others", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response, pay }) => [pay(), response.end()]);
  let onTheWire = "";
  const tapped = fetcher(hops.caller, async (input, init) => {
    const response = await fetch(input, init);
    onTheWire = response.headers.get(HEADER)!;
    return response;
  });
  await fork(() => {
    hops.caller.emit("parcel", "P2", "cleared");
    return tapped(url);
  });
  const { clocks } = hops.caller.parse(onTheWire);
  assert.deepEqual(
    Array.from(clocks.values(), ({ key }) => key),
    ["P1"],
  );
});

test("a caller follows the stored token that it sent", async (t) => {
  const hops = await Hops.start(t);
  const [bank, url] = [hops.process(), await hops.service(({ response }) => response.end())];
  const stored = fork(() => (bank.emit("parcel", "P1", "paid"), bank.export()));
  assert.equal(await fork(() => hops.call(url, { headers: { [HEADER]: stored } }).then(() => hops.release())), "paid");
});

test("an earlier client, which names no host, gets its past back", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response }) => response.end());
  const text = fork(() => (hops.caller.emit("parcel", "P2", "cleared"), hops.caller.header()));
  const { headers } = await fetch(url, { headers: { [HEADER]: text, "rove-stream": "call" } });
  assert.equal(Token.parse(headers.get(HEADER) ?? "").clocks.size, 1);
});

for (const [forwardedFor, prefix] of Object.entries({ "10.0.0.1": "r1.", "192.0.2.1": "s1." })) {
  test(`a header that is copied for ${forwardedFor} has what its request brought`, async (t) => {
    const hops = await Hops.start(t);
    const [gateway, url] = [hops.process(), await hops.service(({ response }) => response.end())];
    const response = await fork(() => {
      gateway.emit("parcel", "P1", "paid");
      return fetcher(gateway)(url, { headers: { "x-forwarded-for": forwardedFor } });
    });
    const text = response.clone().headers.get(HEADER);
    assert.equal(text?.slice(0, 3), prefix);
    assert.equal(await hops.caller.import(text, () => hops.release()), "paid");
  });
}

for (const streams of [false, true]) {
  test(`a response ${streams ? "in parts" : "in one piece"} carries another flow that writes it`, async (t) => {
    const hops = await Hops.start(t);
    const elsewhere = fork(() => AsyncLocalStorage.snapshot());
    const url = await hops.service(({ response, pay }) => {
      if (streams) response.write("wait");
      elsewhere(() => [pay(), response.end("paid")]);
    });
    assert.equal(await fork(async () => (await (await hops.call(url)).text(), hops.release())), "paid");
  });
}

test("a response doubts an event that lost its handler's flow", async (t) => {
  const [hops, nowhere] = [await Hops.start(t), AsyncLocalStorage.snapshot()];
  const url = await hops.service(({ response, pay }) => [nowhere(pay), response.end()]);
  assert.equal(await fork(() => hops.call(url).then(() => hops.release())), "missing");
});

test("no level of deep imports misses an event unawares", async (t) => {
  const rove = connect(t, [await FakeNode.start(t)]);
  const descend = (level: number): void => {
    if (level === 14) rove.emit("parcel", "P1", "paid");
    else rove.import("", () => descend(level + 1));
    assert.ok(!currentToken().isEmpty, `level ${level} is sure, and follows nothing`);
  };
  rove.import("", () => descend(0));
});

test("work with no flow may have lost one that has heard of an event", async (t) => {
  const hops = await Hops.start(t);
  const bank = hops.process();
  const paid = fork(() => (bank.emit("parcel", "P1", "paid"), bank.export()));
  hops.caller.import(paid, () => {});
  assert.equal(await hops.release(), "missing");
});
