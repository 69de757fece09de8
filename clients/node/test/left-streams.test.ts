import assert from "node:assert/strict";
import { once } from "node:events";
import { Readable } from "node:stream";
import { test } from "node:test";
import { fork } from "../src/index.js";
import { Stream } from "../src/stream.js";
import { serve } from "./fake.js";
import { Hops } from "./hops.js";

const ways: Record<string, [string, (body: ReadableStream) => Promise<unknown>]> = {
  "a loop leaves": [
    "missing",
    async (body) => {
      for await (const _ of body) return;
    },
  ],
  "a loop leaves behind a pipe": [
    "missing",
    async (body) => {
      for await (const _ of body.pipeThrough(new TextDecoderStream())) return;
    },
  ],
  "a loop leaves behind a Readable": [
    "missing",
    async (body) => {
      for await (const _ of Readable.fromWeb(body)) return;
    },
  ],
  "is cancelled unread": ["", (body) => body.cancel()],
  "ends with no trailer": ["missing", (body) => new Response(body).text()],
};

for (const [name, [past, read]] of Object.entries(ways)) {
  test(`a flow lets go of a stream that ${name}`, async (t) => {
    const hops = await Hops.start(t);
    const url = await serve(t, async (_request, response) => {
      response.writeHead(200, { "rove-stream": "open" }).write("accepted");
      if (name.includes("no trailer")) response.end();
      await once(response, "close");
    });
    await fork(async () => {
      for (let i = 0; i < 20; i++) await read((await hops.call(url)).body!);
      const visits = t.mock.method(Stream.prototype, "addToClock");
      hops.caller.emit("parcel", "P2", "loaded");
      assert.ok(visits.mock.callCount() <= 4, `an event went through ${visits.mock.callCount()} streams`);
      assert.equal(await hops.release(), past);
    });
  });
}
