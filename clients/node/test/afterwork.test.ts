import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { test } from "node:test";
import { setImmediate as turn, setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { currentToken, fork, handler } from "../src/index.js";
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

test("a layer may shorten a download", async (t) => {
  const hops = await Hops.start(t);
  const rove = hops.process();
  const download = handler(rove, (_request, response) => {
    response.writeHead(200, { "content-length": 2 * HUGE }).write(Buffer.alloc(HUGE));
    setImmediate(() => [rove.emit("parcel", "P1", "paid"), response.end(Buffer.alloc(HUGE))]);
  });
  const url = await serve(t, (request, response) => {
    const { writeHead, write, end } = response as unknown as Record<string, (given: unknown) => unknown>;
    Object.assign(response, {
      writeHead: (status: number) => [response.removeHeader("content-length"), writeHead!.call(response, status)],
      write: (chunk: Buffer) => write!.call(response, chunk.subarray(HUGE / 2)),
      end: (chunk: Buffer) => end!.call(response, chunk.subarray(HUGE / 2)),
    });
    download(request, response);
  });
  await fork(async () => {
    const response = await hops.call(url);
    assert.equal(response.headers.get("content-length"), null);
    assert.equal((await response.arrayBuffer()).byteLength, HUGE);
    assert.equal(await hops.release(), "paid");
  });
});

test("a response whose length has moved still shows it to its server", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response }) => {
    response.writeHead(200, { "content-length": 1, "set-cookie": ["a=1", "b=2"] }).flushHeaders();
    response.end(String(response.getHeader("content-length") ?? "?"));
  });
  const response = await fork(() => hops.call(url));
  assert.deepEqual([await response.text(), response.headers.getSetCookie()], ["1", ["a=1", "b=2"]]);
});

test("a body that fills its length while it is corked arrives once it is not", { timeout: 30_000 }, async (t) => {
  const hops = await Hops.start(t);
  const body = gzipSync("paid");
  const url = await hops.service(async ({ response, pay }) => {
    response.writeHead(200, { "content-length": body.length, "content-encoding": "gzip" }).flushHeaders();
    pay();
    response.cork();
    response.write(body);
    await sleep(1200);
    response.uncork();
  });
  assert.deepEqual(await fork(async () => [await (await hops.call(url)).text(), await hops.release()]), [
    "paid",
    "paid",
  ]);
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

// Node sends an answer that has no body only at end, or at flushHeaders.
const bodiless: Record<string, [string, number]> = { "a HEAD": ["HEAD", 200], "a 204": ["GET", 204] };
for (const [name, [method, status]] of Object.entries(bodiless)) {
  for (const send of ["end", "flushHeaders"] as const) {
    test(`the caller of ${name} follows what its handler emits between a write and ${send}`, async (t) => {
      const hops = await Hops.start(t);
      const url = await hops.service(async ({ rove, response, pay }) => {
        rove.emit("parcel", "P2", "weighed");
        response.writeHead(status, { "x-note": "rove-context: $&" });
        await new Promise((resolve) => response.write("label", resolve));
        assert.throws(() => response.setHeader("x-late", "1"), { code: "ERR_HTTP_HEADERS_SENT" });
        pay();
        response[send]();
      });
      await fork(async () => {
        const response = await hops.call(url, { method });
        assert.deepEqual([response.status, response.headers.get("x-note")], [status, "rove-context: $&"]);
        assert.equal(currentToken().clock("parcel", "P2").latest.length, 1);
        assert.equal(await hops.release(), "paid");
      });
    });
  }
}

test("a HEAD's caller does not follow what its handler emits after flushHeaders", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response, pay }) => {
    response.write("label");
    response.flushHeaders();
    pay();
    response.end();
  });
  assert.equal(await fork(() => hops.call(url, { method: "HEAD" }).then(() => hops.release())), "");
});
