import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { test } from "node:test";
import { setImmediate as turn, setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { fork } from "../src/index.js";
import { serve } from "./fake.js";
import { Hops } from "./hops.js";

const HUGE = 2 << 20;

test("a pipeline ends well although its caller had the whole body sooner", { timeout: 30_000 }, async (t) => {
  const hops = await Hops.start(t);
  const signals = new EventEmitter();
  const url = await hops.service(({ response, pay }) => {
    async function* source(): AsyncGenerator<Buffer> {
      yield Buffer.alloc(HUGE);
      await turn();
      pay();
      yield Buffer.alloc(HUGE);
      await once(signals, "read");
    }
    response.setHeader("content-length", 2 * HUGE);
    pipeline(Readable.from(source()), response).then(
      () => signals.emit("piped"),
      (error: Error) => signals.emit("piped", error),
    );
  });
  const piped = once(signals, "piped");
  await fork(async () => {
    assert.equal((await (await hops.call(url)).arrayBuffer()).byteLength, 2 * HUGE);
    assert.equal(await hops.release(), "paid");
  });
  signals.emit("read");
  assert.deepEqual(await piped, []);
});

test("a caller stops waiting for the trailer after a moved length", { timeout: 30_000 }, async (t) => {
  const hops = await Hops.start(t);
  const url = await serve(t, (_request, response) => {
    response.writeHead(200, { "rove-stream": "open", "keep-alive": "rove-length=4;" }).write("paid");
  });
  await fork(async () => {
    const response = await hops.call(`${url}/label`);
    assert.equal(response.clone().url, `${url}/label`);
    assert.equal(await response.text(), "paid");
    assert.equal(await hops.release(), "missing");
  });
});

test("known bug: a caller waits for the handler's end after a moved length that is compressed", async (t) => {
  const hops = await Hops.start(t);
  const [signals, body] = [new EventEmitter(), gzipSync("paid")];
  const url = await serve(t, (_request, response) => {
    const moved = { "rove-stream": "open", "keep-alive": `rove-length=${body.length};gzip` };
    response.writeHead(200, { ...moved, "content-encoding": "gzip" }).write(body);
    signals.once("end", () => response.end());
  });
  await fork(async () => {
    const text = (await hops.call(url)).text();
    const first = await Promise.race([text, sleep(3000, "still waiting")]);
    signals.emit("end");
    assert.equal(await text, "paid");
    assert.equal(first, "still waiting", "the bug is gone, so expect the text and update the README");
  });
});

test("a response with a moved length keeps a status that no new Response may have", async (t) => {
  const hops = await Hops.start(t);
  const url = await serve(t, (_request, response) => {
    response.writeHead(799, "Très bien", { "rove-stream": "open", "keep-alive": "rove-length=4;" }).end("paid");
  });
  const seen = async (response: Response): Promise<unknown> => {
    const { status, statusText, ok } = response;
    return [status, statusText, ok, await response.text()];
  };
  await fork(async () => {
    const [response, want] = [await hops.call(url), await seen(await fetch(url))];
    assert.deepEqual(await Promise.all([response.clone(), response].map(seen)), [want, want]);
  });
});
