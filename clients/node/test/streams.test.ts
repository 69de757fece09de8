import assert from "node:assert/strict";
import { EventEmitter, on, once } from "node:events";
import { createInterface } from "node:readline";
import { Duplex, PassThrough, Readable, Writable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { createGunzip, gzipSync } from "node:zlib";
import { all, type Client, fetcher, fork, handler, HEADER } from "../src/index.js";
import { Hops, plainGet, type Served } from "./hops.js";

/** Its body is JSON of `BYTES` bytes. */
async function paysMidStream({ response, pay }: Served): Promise<void> {
  response.write("[1,\n");
  await turn();
  pay();
  response.end("2]\n");
}
const BYTES = 7;

function sink(): Writable {
  return new Writable({ write: (_chunk, _encoding, done) => done() });
}

/** The past of a release by a new flow that has read a response. */
function pastAfter(hops: Hops, url: string, read: Read = (response) => response.text()): Promise<string> {
  return fork(async () => (await read(await hops.call(url), hops.caller), hops.release()));
}

type Read = (response: Response, rove: Client) => Promise<unknown>;

const piped =
  (bytes?: number): Read =>
  async (response, rove) => {
    await pipeline(response.body!, sink());
    rove.finished(response, bytes);
  };

/** Ways to take a response, each with the past of what the reader emits next. */
const readers: Record<string, [string, Read]> = {
  ...Object.fromEntries(
    (["arrayBuffer", "blob", "json", "text"] as const).map((name) => [
      `${name}()`,
      ["paid", (r: Response) => r[name]()],
    ]),
  ),
  "a clone's text()": ["paid", (response) => response.clone().text()],
  "text() in a branch": ["paid", (response) => all([() => response.text()])],
  "a pipeline and finished()": ["paid", piped(BYTES)],
  "a pipeline alone": ["missing", (response) => pipeline(response.body!, sink())],
  "finished() with no length": ["missing", piped()],
  "finished() with a wrong length": ["missing", piped(BYTES - 1)],
  "text() in a fork that is not joined": ["missing", (response) => fork(() => response.text())],
  "a buffer that has all, while the program takes a part": [
    "missing",
    async (response) => {
      const buffer = new PassThrough();
      const copy = response.clone();
      void response.body!.pipeTo(Duplex.toWeb(buffer).writable);
      await pipeline(copy.body!, sink());
      buffer.read(1);
    },
  ],
  "a loop that cancels it": [
    "missing",
    async (response) => {
      for await (const chunk of response.body!) if (Buffer.from(chunk).includes("2")) break;
    },
  ],
  "events.on of readline": [
    "missing",
    async (response) => {
      const lines = createInterface(Readable.fromWeb(response.body!));
      await Promise.all([on(lines, "line").next(), once(lines, "close")]);
    },
  ],
};
for (const [name, [past, read]] of Object.entries(readers)) {
  test(`a payment between writes, read by ${name}, gives the past "${past}"`, async (t) => {
    const hops = await Hops.start(t);
    assert.equal(await pastAfter(hops, await hops.service(paysMidStream), read), past);
  });

  test(`a payment before a stream that is read by ${name} is followed, whatever becomes of other keys`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service((served) => {
      served.pay();
      return paysMidStream({ ...served, pay: () => served.rove.emit("parcel", "P2", "paid") });
    });
    assert.equal(await pastAfter(hops, url, read), "paid");
  });
}

test("a stream that is read after all(), or in a fork, is followed there", async (t) => {
  for (const start of [fork, (work: () => Promise<string>) => work()]) {
    const hops = await Hops.start(t);
    const url = await hops.service(paysMidStream);
    const past = await fork(async () => {
      const [response] = await all([() => hops.call(url)]);
      return start(() => response!.text().then(() => hops.release()));
    });
    assert.equal(past, "paid");
  }
});

test("finished() takes the length that a response states", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service((served) => [
    served.response.setHeader("content-length", BYTES),
    paysMidStream(served),
  ]);
  assert.equal(await pastAfter(hops, url, piped()), "paid");
});

const starts: Record<string, (hops: Hops, work: () => unknown) => unknown> = {
  "its caller": (_, work) => work(),
  "a fork": (_, work) => fork(work),
  "an import": (hops, work) => hops.caller.import("", work),
};
for (const [name, start] of Object.entries(starts)) {
  test(`each event of ${name} asks again while a stream is open`, async (t) => {
    const hops = await Hops.start(t);
    const signals = new EventEmitter();
    const url = await hops.service(async ({ response, pay }) => {
      response.flushHeaders();
      await once(signals, "pay");
      pay();
      response.write("paid");
    });
    await fork(async () => {
      const reader = (await hops.call(url)).body!.getReader();
      await start(hops, async () => {
        hops.caller.emit("parcel", "P1", "ordered");
        assert.equal(await hops.pastOf("ordered"), "");
        signals.emit("pay");
        await reader.read();
        assert.equal(await hops.release(), "missing,ordered");
      });
    });
  });
}

test("no edge comes from after the last write", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response, pay }) => [response.write("a"), pay(), response.end()]);
  assert.equal(await pastAfter(hops, url), "missing");
});

test("a write that fills the length of a HEAD sends nothing yet", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response, pay }) => [
    response.setHeader("content-length", 1).write("a"),
    pay(),
    response.end(),
  ]);
  assert.equal(await fork(() => hops.call(url, { method: "HEAD" }).then(() => hops.release())), "missing");
});

test("no edge comes through a gateway that has cut the body", async (t) => {
  const hops = await Hops.start(t);
  assert.equal(await pastAfter(hops, await hops.cutter(await hops.service(paysMidStream), 4)), "missing");
});

test("what a handler emits after its end is neither followed nor doubted", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response, pay }) => [response.write("a"), response.end("b"), pay()]);
  assert.equal(await pastAfter(hops, url), "");
});

for (const [name, answer] of Object.entries({
  "end()": ({ response, pay }: Served) => [pay(), response.end("ok")],
  "writeHead() and end()": ({ response, pay }: Served) => [
    response.writeHead(200, { a: "b" }),
    pay(),
    response.end("ok"),
  ],
  "one write of its whole length": ({ response, pay }: Served) => [
    pay(),
    response.writeHead(200, { "content-length": 2 }).write("ok"),
    response.end(),
  ],
})) {
  test(`a response that is written by ${name} needs no reference, and no reading`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(answer);
    const past = await pastAfter(hops, url, async ({ headers }) =>
      assert.match(hops.caller.parse(headers.get(HEADER)).toString(), /^r1\./),
    );
    assert.deepEqual([past, hops.node.questions], ["paid", 0]);
  });
}

/** Gateways in front of a stream, each with the past that a payment between its writes gives. */
const gateways: Record<string, [string, (served: Served, origin: string) => Promise<unknown>]> = {
  "reads it all": [
    "paid",
    async ({ rove, response }, origin) => {
      const answer = await fetcher(rove)(origin);
      response.writeHead(200, Object.fromEntries(answer.headers)).end(await answer.text());
    },
  ],
  "reads it in an imported flow, after its own header has left": [
    "paid",
    ({ rove, response }, origin) =>
      rove.import("", async () => {
        response.flushHeaders();
        response.end(await (await fetcher(rove)(origin)).text());
      }),
  ],
  "pipes it": [
    "missing",
    async ({ rove, response }, origin) => pipeline((await fetcher(rove)(origin)).body!, response),
  ],
  "copies its header and each chunk": [
    "paid",
    async ({ rove, response }, origin) => {
      const answer = await fetcher(rove)(origin);
      response.writeHead(200, Object.fromEntries(answer.headers));
      for await (const chunk of answer.body!) response.write(chunk);
      response.end();
    },
  ],
  "copies its header, and writes another body": [
    "missing",
    async ({ rove, response }, origin) => {
      const answer = await fetcher(rove)(origin);
      response.writeHead(200, Object.fromEntries(answer.headers));
      for await (const _ of answer.body!) response.write("a body of the gateway's own");
      response.end();
    },
  ],
  "sends its header, reads it all, and writes a longer body": [
    "paid",
    async ({ rove, response }, origin) => {
      const answer = await fetcher(rove)(origin);
      response.writeHead(200, Object.fromEntries(answer.headers)).flushHeaders();
      response.end(`{"all": ${await answer.text()}}`);
    },
  ],
  "copies it with no wrapper": [
    "paid",
    async ({ request, response }, origin) => {
      const answer = await plainGet(origin, request.headers);
      answer.pipe(response.writeHead(200, answer.rawHeaders));
    },
  ],
};
for (const [name, [past, relay]] of Object.entries(gateways)) {
  for (const first of [false, true]) {
    test(`a gateway that ${name} passes on a payment ${first ? "before" : "between"} the writes`, async (t) => {
      const hops = await Hops.start(t);
      const origin = await hops.service((served) =>
        first ? [served.pay(), paysMidStream({ ...served, pay() {} })] : paysMidStream(served),
      );
      const url = await hops.service((served) => relay(served, origin));
      assert.equal(await pastAfter(hops, url), first ? "paid" : past);
      const outside = await plainGet(url, { "x-forwarded-for": "192.0.2.1" });
      await outside.toArray();
      assert.match(String(outside.headers[HEADER]), /^s1\.[^,]*,r1\.AI3vAtI$/);
    });
  }
}

test("a gateway that decompresses a stream makes its reader unsure", async (t) => {
  const hops = await Hops.start(t);
  const origin = await hops.service(async ({ response, pay }) => {
    response.write(gzipSync("[1,"));
    await turn();
    pay();
    response.end(gzipSync("2]"));
  });
  const url = await hops.service(async ({ request, response }) => {
    const answer = await plainGet(origin, request.headers);
    await pipeline(answer, createGunzip(), response.writeHead(200, answer.rawHeaders));
  });
  assert.equal(await pastAfter(hops, url), "missing");
});

test("a response passes two handlers", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service((served) =>
    handler(served.rove, () => paysMidStream(served))(served.request, served.response),
  );
  assert.equal(await pastAfter(hops, url), "paid");
});

const uploads: Record<string, (url: string, body: AsyncGenerator<Buffer>) => Parameters<typeof fetch>> = {
  "an iterable": (url, body) => [url, { method: "PUT", body, duplex: "half" }],
  "a Readable": (url, body) => [url, { method: "PUT", body: Readable.from(body), duplex: "half" }],
  "a web stream": (url, body) => [url, { method: "PUT", body: Readable.toWeb(Readable.from(body)), duplex: "half" }],
  "a Request": (url, body) => [new Request(url, { method: "PUT", body, duplex: "half" })],
};
for (const [name, request] of Object.entries(uploads)) {
  for (const during of [false, true]) {
    test(`a payment ${during ? "during" : "before"} the upload of ${name}`, async (t) => {
      const hops = await Hops.start(t);
      const signals = new EventEmitter();
      const url = await hops.service(async ({ rove, request: upload, response }) => {
        signals.emit("begun");
        assert.equal(Buffer.concat(await upload.toArray()).toString(), "ab");
        rove.emit("parcel", "P1", "stored");
        response.end();
      });
      await fork(async () => {
        const paid = once(signals, "begun").then(() => during && hops.caller.emit("parcel", "P1", "paid"));
        async function* body(): AsyncGenerator<Buffer> {
          yield Buffer.from("a");
          await paid;
          yield Buffer.from("b");
        }
        if (!during) hops.caller.emit("parcel", "P1", "paid");
        await hops.call(...request(url, body()));
        assert.deepEqual(hops.caller.past().refs, []);
        assert.equal(await hops.release(), during ? "missing,paid,stored" : "paid,stored");
        assert.equal(await hops.pastOf("stored"), during ? "missing" : "paid");
      });
    });
  }
}

test("a Request with a text needs no reference", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ request, response }) => response.end(request.headers["rove-note"] ?? "none"));
  assert.equal(
    await fork(async () => (await hops.call(new Request(url, { method: "PUT", body: "a" }))).text()),
    "none",
  );
});

for (const read of [true, false]) {
  test(`a flow that makes many calls, and reads ${read ? "them" : "none"}, keeps a short token and every edge`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service((served) =>
      paysMidStream(served.request.url === "/0" ? served : { ...served, pay() {} }),
    );
    await fork(async () => {
      const kept = [];
      for (let i = 0; i < 100; i++) {
        kept.push(await hops.call(`${url}/${i}`));
        if (read) await kept[i]!.text();
      }
      assert.ok(hops.caller.export().length < 400);
      assert.equal(await hops.release(), read ? "paid" : "missing");
    });
  });
}
