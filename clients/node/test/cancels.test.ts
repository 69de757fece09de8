import assert from "node:assert/strict";
import { test } from "node:test";
import { fork } from "../src/index.js";
import { Hops } from "./hops.js";

async function readOnce(response: Response): Promise<void> {
  const reader = response.body!.getReader();
  await reader.read();
  reader.releaseLock();
}

const cases: [name: string, past: string, use: (response: Response) => Promise<unknown>][] = [
  ["unread", "paid", (response) => response.body!.cancel()],
  ["unread, with its clone", "paid", async (r) => [r.clone(), r].forEach((copy) => void copy.body!.cancel())],
  ["after a read", "missing,paid", (response) => readOnce(response).then(() => response.body!.cancel())],
  ["while its clone is read", "missing,paid", (r) => [readOnce(r.clone()), r.body!.cancel()][0]!],
];

for (const [name, past, use] of cases) {
  test(`a stream that is cancelled ${name} gives the past "${past}"`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(({ response, pay }) => [pay(), response.write("receipt")]);
    await fork(async () => {
      await use(await hops.call(url));
      assert.equal(await hops.release(), past);
    });
  });
}
