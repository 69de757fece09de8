import assert from "node:assert/strict";
import type { IncomingMessage } from "node:http";
import { test } from "node:test";
import { audienceBehind } from "../src/audience.js";
import { type Client, currentToken, fork } from "../src/index.js";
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
  const guess = sealedBy(guesser("depot"));
  assert.ok(!reads(depot, guess) && reads(connect(t, [node], { token: "depot", extraSecret: "depot" }), guess));
});

const audienceOf = (headers: object): string =>
  audienceBehind({ socket: { remoteAddress: "10.0.0.1" }, headers } as IncomingMessage);

test("a browser is an outsider, whatever its proxy says", () => {
  assert.equal(audienceOf({ "sec-fetch-site": "same-origin", "rove-context": "r1.AA" }), "anyone");
  assert.equal(audienceOf({ "sec-fetch-site": "same-origin", "rove-stream": "call" }), "insiders");
});

test("a caller that shows no sign of a rove client is an outsider", () => {
  assert.deepEqual([{}, { "rove-context": "s1.AA" }, { "rove-context": "r1.AA" }].map(audienceOf), [
    "anyone",
    "anyone",
    "insiders",
  ]);
});

test("an extra secret is read, and seals nothing", async (t) => {
  const node = await FakeNode.start(t);
  const [waiting, ready, changed] = [{ secret: "old" }, { secret: "old", extraSecret: "new" }, { secret: "new" }].map(
    (secrets) => connect(t, [node], { ...secrets, alwaysSeal: true }),
  );
  assert.ok(reads(waiting!, sealedBy(ready!)) && reads(ready!, sealedBy(changed!)));
});

const release = (rove: Client): unknown => rove.emit("parcel", "P1", "released", { route: "import" });
const earlyWork: Record<string, [string, (consumer: Client, message: string, depot: Client) => unknown]> = {
  imported: ["paid", (consumer, message) => consumer.import(message, () => fork(() => release(consumer)))],
  absorbed: [
    "paid",
    (consumer, message) =>
      fork(() => {
        consumer.absorb(message);
        consumer.emitAfter(currentToken().only("parcel", "P1"), "parcel", "P1", "released");
      }),
  ],
  "used once the node has answered": [
    "paid",
    (consumer, message) =>
      consumer.import(message, async () => {
        consumer.emit("parcel", "P2", "loaded");
        await consumer.flush();
        release(consumer);
      }),
  ],
  "passed on": [
    "paid",
    (consumer, message, depot) =>
      depot.import(
        consumer.import(message, () => consumer.header()),
        () => release(depot),
      ),
  ],
  "absorbed with no flow": ["paid", (consumer, message) => [consumer.absorb(message), release(consumer)]],
  "of another secret": ["missing", (consumer) => consumer.import(`s1.${"A".repeat(60)}`, () => release(consumer))],
};
for (const [name, [past, work]] of Object.entries(earlyWork)) {
  test(`a sealed token that comes before the first node answers, ${name}, gives the past "${past}"`, async (t) => {
    const node = await FakeNode.start(t);
    node.secret = "the cluster's";
    const [producer, depot] = [0, 1].map(() => connect(t, [node], { secret: node.secret, alwaysSeal: true }));
    const consumer = connect(t, [node], { token: "bearer" });
    await work(consumer, sealedBy(producer!), depot!);
    await Promise.all([producer!, depot!, consumer].map((client) => client.flush()));
    assert.equal(node.past("P1", "released").join(), past);
    assert.equal(consumer.stats().forgotten > 0, past === "missing" || name.endsWith("no flow"));
    assert.equal(consumer.stats().bufferedBytes, 0);
  });
}
