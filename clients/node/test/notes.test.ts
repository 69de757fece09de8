import assert from "node:assert/strict";
import { test } from "node:test";
import { Reader } from "../src/bytes.js";
import { counted } from "../src/clock.js";
import { State } from "../src/frames.js";
import { fork, Token } from "../src/index.js";
import { Notes } from "../src/notes.js";
import { connect, eventually, FakeNode } from "./fake.js";
import { Hops } from "./hops.js";

async function pastAfter({ caller, node }: Hops, token: Token): Promise<string> {
  caller.emitAfter(token, "parcel", "P1", "released");
  await caller.flush();
  return node.past("P1", "released").join();
}

test("an ended call's note is stored with no flush, and outlives its writer", async (t) => {
  const hops = await Hops.start(t);
  const bank = hops.process();
  const { source } = fork(() => {
    const call = bank.openCall();
    bank.emit("parcel", "P1", "paid");
    call.wrote(4);
    call.end();
    return call;
  });
  await eventually(() => hops.node.notes.has(source));
  await bank.close();
  assert.equal(await pastAfter(hops, Token.refer({ source, seq: counted(4) })), "paid");
});

test("a call that is open when its client closes leaves every key unsure", async (t) => {
  const hops = await Hops.start(t);
  const bank = hops.process();
  const { token } = fork(() => bank.openCall());
  await bank.close();
  assert.equal(await pastAfter(hops, token), "missing");
});

test("a writer with nothing to send comes back to answer questions", async (t) => {
  const hops = await Hops.start(t);
  const { token } = fork(() => hops.process().openCall());
  await eventually(() => hops.node.frames.includes("writer"));
  hops.node.setDown(false);
  assert.equal(await pastAfter(hops, token), "");
});

test("a flow that outgrows its header stores each key about once, and loses none", async (t) => {
  const hops = await Hops.start(t);
  const depot = hops.process({ headerBytes: 500 });
  const header = fork(() => {
    for (let i = 1; i <= 9000; i++) depot.emit("parcel", `P${i}`.padStart(i > 1 ? 20 : 0, "A"), "loaded");
    for (let i = 0; i < 20; i++) [depot.emit("parcel", `Q${i}`, "loaded"), depot.header()].join();
    return depot.header();
  });
  assert.ok(header.length <= 500 && depot.stats().joins === 1, `${depot.stats().joins} notes`);
  assert.equal(await hops.caller.import(header, () => hops.release()), "loaded");
});

test("a note that has left memory is unknown, and never empty", () => {
  const notes = new Notes(
    "bank",
    () => {},
    () => {},
  );
  const paid = Token.of([{ entity: "parcel", key: "P".repeat(1000), latest: [{ source: "bank#0", seq: 1 }], hint: 0 }]);
  for (let i = 0; i < 5000; i++) notes.spill(paid);
  notes.open(() => []).end();
  const replyTo = (call: number, writer = "bank"): unknown => {
    const reply = new Reader(notes.reply({ id: 0, writer, call, mark: 2, entity: "parcel", key: "P1" }).subarray(1));
    return { state: reply.uint(), parts: reply.uint() };
  };
  for (const reply of [replyTo(0), replyTo(5001), replyTo(5000, "other")])
    assert.deepEqual(reply, { state: State.unknown, parts: 0 });
  assert.deepEqual(replyTo(4999), { state: State.final, parts: 1 });
  assert.deepEqual(replyTo(5000), { state: State.final, parts: 0 });
});

test("a client ends its ring only after all its events", async (t) => {
  const { node, caller } = await Hops.start(t);
  caller.emit("parcel", "P1", "paid");
  await caller.close();
  await eventually(() => node.frames.includes("end"));
  const other = await Hops.start(t);
  other.node.policy = () => undefined;
  other.caller.emit("parcel", "P1", "paid");
  await eventually(() => other.node.frames.includes("events"));
  await assert.rejects(other.caller.close(1));
  await eventually(() => other.node.abandoned > 0);
});

test("a writer with an open call leaves a node that is frozen, or that takes only its probes", async (t) => {
  for (const frozen of [true, false]) {
    const [own, second] = [await FakeNode.start(t, 1), await FakeNode.start(t, 2)];
    own.policy = () => undefined;
    const rove = connect(t, [own, second]);
    fork(() => rove.openCall());
    await eventually(() => own.frames.includes("writer"));
    if (frozen) own.setFrozen(true);
    else rove.emit("parcel", "P1", "paid");
    await eventually(() => second.frames.includes("writer"));
  }
});
