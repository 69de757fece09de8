import assert from "node:assert/strict";
import type { IncomingMessage } from "node:http";
import { test } from "node:test";
import { audienceBehind } from "../src/audience.js";
import { type Client, fork } from "../src/index.js";
import { connect, eventually, FakeNode } from "./fake.js";

const sealedBy = (rove: Client): string =>
  fork(() => {
    rove.emit("parcel", "P1", "paid");
    return rove.header();
  });
const reads = (rove: Client, text: string): boolean => !rove.parse(text).lossy;

test("tokens are sealed with the cluster's secret, and never with the bearer token", async (t) => {
  const [node, down] = [await FakeNode.start(t), await FakeNode.start(t)];
  node.secret = "the cluster's";
  down.setDown(true);
  const guesser = (secret: string): Client => connect(t, [down], { secret, alwaysSeal: true });
  const depot = connect(t, [node], { token: "depot", alwaysSeal: true });
  const shop = connect(t, [down, node], { token: "shop" }); // it has nothing to send
  assert.ok(!reads(guesser("depot"), sealedBy(depot)));

  const insider = guesser(node.secret);
  await eventually(() => node.events.length > 0);
  const text = sealedBy(depot);
  assert.ok(reads(insider, text) && !reads(guesser("depot"), text));
  await eventually(() => reads(shop, text));
  assert.ok(reads(depot, sealedBy(guesser("depot"))), "an earlier release sealed with the bearer token");
});

test("a browser is an outsider, whatever its proxy says", () => {
  const from = (headers: object): string =>
    audienceBehind({ socket: { remoteAddress: "10.0.0.1" }, headers } as IncomingMessage);
  assert.equal(from({ "sec-fetch-site": "same-origin" }), "anyone");
  assert.equal(from({ "sec-fetch-site": "same-origin", "rove-stream": "call" }), "insiders");
});
