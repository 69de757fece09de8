import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { EventEmitter, on, once } from "node:events";
import { createReadStream, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import type { ServerResponse } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import streams, { Duplex, isReadable, PassThrough, Readable, Transform, Writable } from "node:stream";
import { finished, pipeline } from "node:stream/promises";
import { test, type TestContext } from "node:test";
import { setImmediate as turn, setTimeout as sleep } from "node:timers/promises";
import { createGzip, gzipSync } from "node:zlib";
import { all, currentToken, fetcher, fork, handler, HEADER, Token } from "../src/index.js";
import { WebPipe } from "../src/webpipe.js";
import { connect, FakeNode, serve } from "./fake.js";
import { Hops, plainGet, type Served } from "./hops.js";

const HUGE = 2 << 20;

async function paysMidStream({ response, pay }: Served): Promise<void> {
  response.flushHeaders();
  await sleep(20);
  pay();
  response.end("paid");
}

const readers: Record<string, [string, (hops: Hops, url: string) => Promise<string>]> = {
  "after all()": [
    "paid",
    async (hops, url) => {
      const [response] = await all([() => hops.call(url)]);
      await new Response(response!.body).text();
      return hops.release();
    },
  ],
  "in a fork": [
    "paid",
    async (hops, url) => {
      const response = await hops.call(url);
      return fork(() => response.text().then(() => hops.release()));
    },
  ],
  "in a fork, by a reader that has no flow": [
    "missing",
    async (hops, url) => {
      const { body } = await hops.call(url);
      return fork(() => new Response(body).text().then(() => hops.release()));
    },
  ],
  "beside a fork that does not read it": [
    "",
    async (hops, url) => {
      const response = await hops.call(url);
      const read = sleep(1).then(() => response.text());
      return fork(() => read.then(() => hops.release()));
    },
  ],
  "by nobody": ["", (hops, url) => hops.call(url).then(() => sleep(200).then(() => hops.release()))],
};
for (const [name, [past, read]] of Object.entries(readers)) {
  test(`a stream that is read ${name} gives the past "${past}"`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(paysMidStream);
    assert.equal(await fork(() => read(hops, url)), past);
  });
}

/** Gateways in front of a handler that pays in the middle of a stream. */
const gateways: Record<string, [string, (served: Served, origin: string) => Promise<unknown>]> = {
  "reads it all": [
    "paid",
    async ({ rove, response }, origin) => {
      const answer = await fetcher(rove)(origin);
      response.writeHead(200, Object.fromEntries(answer.headers)).end(await answer.text());
    },
  ],
  "reads it in an imported flow": [
    "paid",
    ({ rove, response }, origin) =>
      rove.import(rove.emitAfter(Token.empty, "parcel", "P2", "sent").token.toString(), async () => {
        const answer = await fetcher(rove)(origin);
        response.writeHead(200, Object.fromEntries(answer.headers)).flushHeaders();
        response.end(await answer.text());
      }),
  ],
  "compresses it in a pipeline": [
    "paid",
    async ({ rove, response }, origin) => pipeline((await fetcher(rove)(origin)).body!, createGzip(), response),
  ],
  "maps it into a web stream": [
    "paid",
    async ({ rove, response }, origin) => {
      const mapped = Readable.fromWeb((await fetcher(rove)(origin)).body!).map((chunk) => chunk);
      await pipeline(Readable.toWeb(mapped), response);
    },
  ],
  "copies the trailer, and emits": [
    "paid",
    async ({ rove, request, response }, origin) => {
      const answer = await plainGet(origin, request.headers);
      response.writeHead(200, answer.headers).flushHeaders();
      await answer.toArray();
      rove.emit("parcel", "P2", "relayed");
      response.addTrailers(answer.trailers);
      response.end();
    },
  ],
  "drops the trailer, after another stream": [
    "missing",
    async ({ rove, request, response }, origin) => {
      await (await fetcher(rove)(`${origin}/settings`)).text();
      const answer = await plainGet(origin, request.headers);
      answer.pipe(response.writeHead(200, answer.headers));
    },
  ],
};
for (const [name, [past, relay]] of Object.entries(gateways)) {
  test(`a gateway that ${name} gives the past "${past}"`, async (t) => {
    const hops = await Hops.start(t);
    const origin = await hops.service((served) =>
      served.request.url === "/" ? paysMidStream(served) : paysMidStream({ ...served, pay() {} }),
    );
    const url = await hops.service((served) => relay(served, origin));
    assert.equal(await fork(async () => [await (await hops.call(url)).text(), await hops.release()][1]), past);

    const outside = await plainGet(url, { "x-forwarded-for": "192.0.2.1" });
    await outside.toArray();
    assert.doesNotMatch(`,${outside.headers[HEADER]},${outside.trailers[HEADER]}`, /,\s*r1\./);
  });
}

test("a gateway's last bytes wait for the trailer behind them", async (t) => {
  const hops = await Hops.start(t);
  const origin = await hops.service(async ({ response, pay }) => {
    response.setHeader("content-length", 4).flushHeaders();
    pay();
    response.write("paid");
    await sleep(20);
    response.end();
  });
  const url = await hops.service(async ({ rove, response }) => {
    const answer = await fetcher(rove)(origin);
    Readable.fromWeb(answer.body!).pipe(response.writeHead(200, Object.fromEntries(answer.headers)));
  });
  assert.equal(await fork(async () => [await (await hops.call(url)).text(), await hops.release()][1]), "paid");
});

test("a flush that sends no header opens no stream", async (t) => {
  const hops = await Hops.start(t);
  const rove = hops.process();
  const inner = handler(rove, (_, response: ServerResponse & { flush(): void }) => {
    response.flush();
    rove.emit("parcel", "P1", "paid");
    response.end("paid");
  });
  const url = await serve(t, (request, response) => inner(request, Object.assign(response, { flush() {} })));
  assert.equal(await fork(async () => [await (await hops.call(url)).text(), await hops.release()][1]), "paid");
});

test("a doubt is passed on in a header", async (t) => {
  const hops = await Hops.start(t);
  const origin = await hops.service(({ response, pay }) => [response.flushHeaders(), pay(), response.write("paid")]);
  const url = await hops.service(async ({ rove, response }) => {
    await (await fetcher(rove)(origin)).body!.getReader().read();
    response.flushHeaders();
  });
  assert.equal(await fork(() => hops.call(url).then(() => hops.release())), "missing");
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

for (const [name, start] of Object.entries({ fork, all: (work: () => unknown) => all([work]) })) {
  test(`${name} after an event outside any flow marks the callee`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(({ response, pay }) => [pay(), response.end()]);
    hops.caller.emit("parcel", "P1", "cleared");
    await start(() => hops.call(url));
    assert.equal(await hops.pastOf("paid"), "missing");
  });
}

for (const [past, release] of Object.entries({
  paid: (hops: Hops) => hops.release(),
  missing: (hops: Hops) => fork(() => hops.release()),
})) {
  test(`a reply to nested branches of no flow gives the past "${past}"`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(({ response, pay }) => [pay(), response.end()]);
    await all([() => all([() => hops.call(url)])]);
    assert.equal(await release(hops), past);
  });
}

test("a huge file or a huge write needs no trailer", async (t) => {
  const directory = mkdtempSync(join(tmpdir(), "rove-"));
  t.after(() => rmSync(directory, { recursive: true }));
  writeFileSync(join(directory, "label"), Buffer.alloc(HUGE));
  for (const answer of [
    ({ response }: Served) =>
      createReadStream(join(directory, "label")).pipe(response.setHeader("content-length", HUGE)),
    ({ response }: Served) => [response.write(Buffer.alloc(HUGE)), response.end()],
  ]) {
    const hops = await Hops.start(t);
    const url = await hops.proxy(await hops.service((served) => [served.pay(), answer(served)]));
    await fork(async () => {
      assert.equal((await (await hops.call(url)).arrayBuffer()).byteLength, HUGE);
      assert.equal(await hops.release(), "paid");
    });
  }
});

test("a moved length does not outlive a change to the body", async (t) => {
  const hops = await Hops.start(t);
  const packed = gzipSync("x".repeat(1000));
  const origin = await hops.service(({ response }) => {
    response.writeHead(200, { "content-length": packed.length, "content-encoding": "gzip" }).flushHeaders();
    response.end(packed);
  });
  const unpacking = await hops.service(async ({ rove, response }) => {
    const answer = await fetcher(rove)(origin);
    assert.equal(answer.headers.get("content-length"), String(packed.length));
    const { "content-length": _, "content-encoding": __, ...headers } = Object.fromEntries(answer.headers);
    response.writeHead(200, headers).end(await answer.text());
  });
  const sized = await hops.service(({ response }) => [
    response.setHeader("content-length", 999).flushHeaders(),
    response.end("x".repeat(999)),
  ]);
  for (const url of [unpacking, await hops.proxy(sized, "x")]) {
    const response = await fork(() => hops.call(url));
    assert.equal((await response.text()).length, 1000);
    assert.equal(response.headers.get("content-length") ?? "1000", "1000");
  }
});

test("a body that fills its length arrives while its handler goes on", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response }) => [
    response.setHeader("content-length", 1).flushHeaders(),
    response.write("x"),
  ]);
  assert.equal(await fork(async () => (await hops.call(url, { signal: AbortSignal.timeout(30_000) })).text()), "x");
});

test("a trailer fits the 4 KiB that Go reads", async (t) => {
  const hops = await Hops.start(t);
  const answer = ({ rove, response }: Served): void => {
    response.flushHeaders();
    for (let i = 0; i < 1000; i++) rove.emit("parcel", `P${i}`, "paid");
    response.addTrailers({ sum: "1".repeat(1500) });
    response.end();
  };
  const response = await plainGet(await hops.service(answer, { headerBytes: 8000 }), {});
  await response.toArray();
  assert.ok(response.trailers[HEADER] && response.rawTrailers.join(": ").length < 4000);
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

test("every close tells of drops", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = () => undefined;
  const rove = connect(t, [node]);
  rove.emit("parcel", "P1", "paid");
  await assert.rejects(rove.close(1));
  await assert.rejects(rove.close(1), { code: "dropped" });
});

test("a key that the cluster may have forgotten starts anew", async (t) => {
  const node = await FakeNode.start(t);
  node.retainMs = 500;
  const rove = connect(t, [node]);
  const first = rove.emit("parcel", "P1", "paid");
  await rove.flush();
  await sleep(node.retainMs + 10);
  const second = rove.emit("parcel", "P1", "released");
  assert.ok(second.seq === 1 && second.source !== first.source);
});

test("a response has the events that a branch imported", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(async ({ rove, response, pay }) => {
    await all([() => rove.import("", pay)]);
    response.end();
  });
  assert.equal(await fork(() => hops.call(url).then(() => hops.release())), "paid");
});

const starts: Record<string, (hops: Hops, work: () => Promise<string>) => Promise<string>> = {
  "all()": (_, work) => all([work]).then(String),
  "a fork": (_, work) => fork(work),
  "an import": (hops, work) => hops.caller.import("", work),
};
for (const [name, start] of Object.entries(starts)) {
  test(`${name} is marked after its parent has read a stream with no trailer`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.proxy(await hops.service(paysMidStream));
    const past = await fork(async () => {
      await (await hops.call(url)).text();
      return start(hops, () => hops.release());
    });
    assert.equal(past, "missing");
  });
}

test("a gateway that copies every field gets a response's length", async (t) => {
  const hops = await Hops.start(t);
  const origin = await hops.service(async ({ response }) => {
    response.writeHead(200, { "content-length": 2 }).flushHeaders();
    response.end("ok");
  });
  const url = await serve(t, async (request, response) => {
    const { host: _, ...headers } = request.headers;
    const answer = await plainGet(origin, headers);
    response.end(answer.resume().headers["content-length"]);
  });
  assert.equal(await fork(async () => (await hops.call(url)).text()), "2");
});

async function readOnce(readable: Readable, pause: () => Promise<void>): Promise<void> {
  await readable[Symbol.asyncIterator]().next().then(pause);
  await sleep(20); // its buffer takes the rest
}

/** Takes the first chunk, and lets the rest flow to nobody. */
async function hearOnce(readable: Readable, pause: () => Promise<void>): Promise<void> {
  await once(readable, "data").then(pause);
  while (!readable.readableEnded) await turn();
}

function copying(): Transform {
  return new Transform({ transform: (chunk, _encoding, done) => done(null, Buffer.from(chunk)) });
}

async function drained(body: ReadableStream): Promise<void> {
  while (isReadable(body as unknown as Readable)) await turn();
}

/** Passes its first chunk on and ends, once `wait` has. */
function terminating(wait: () => Promise<void>, highWaterMark = 1): TransformStream {
  const transform = async (chunk: unknown, controller: TransformStreamDefaultController): Promise<void> => {
    await wait();
    controller.enqueue(chunk);
    controller.terminate();
  };
  return new TransformStream({ transform }, { highWaterMark });
}

/** Fails at its first chunk, once `wait` has ended. */
function failing(wait: () => Promise<void>, highWaterMark = 1): WritableStream {
  return new WritableStream({ write: () => wait().then(() => Promise.reject(new Error("full"))) }, { highWaterMark });
}

/** These are taken before the client has wrapped anything. */
const { toWeb: unwrappedToWeb } = Duplex;
const early = (({ readable, writable }) => ({ readable, writable }))(new TransformStream({}, {}, { highWaterMark: 8 }));

const partReaders: Record<string, (body: ReadableStream<Uint8Array>, pause: () => Promise<void>) => Promise<void>> = {
  "is left open": (body, pause) => body.getReader().read().then(pause),
  async "is cancelled"(body, pause) {
    const reader = body.getReader();
    await reader.read().then(pause);
    await reader.cancel();
  },
  async "waits in its pipes"(body, pause) {
    await body.pipeThrough(new TextDecoderStream()).pipeThrough(roomy()).getReader().read().then(pause);
    await sleep(20); // the pipes take the rest
  },
  "waits in Readable.fromWeb": (body, pause) => readOnce(Readable.fromWeb(body), pause),
  "waits in Readable.from": (body, pause) => readOnce(Readable.from(body), pause),
  "waits in a transform": (body, pause) => readOnce(Readable.fromWeb(body).pipe(new PassThrough()), pause),
  async "waits in readline"(body, pause) {
    const lines = createInterface(Readable.fromWeb(body));
    const closed = once(lines, "close");
    await lines[Symbol.asyncIterator]().next().then(pause);
    await closed;
  },
  async "waits for a writer of records"(body, pause) {
    const stuck = new Writable({ objectMode: true, write: () => void pause() });
    const source = Readable.fromWeb(body);
    source.pipe(stuck);
    await once(source, "end");
  },
  async "is given to nobody by readline"(body, pause) {
    const source = Readable.fromWeb(body);
    await Promise.all([once(source, "end"), once(createInterface(source), "line").then(pause)]);
  },
  async "is given to nobody by readlines beside a stuck writer"(body, pause) {
    const source = Readable.fromWeb(body);
    source.pipe(new Writable({ write() {} }));
    createInterface(source);
    await Promise.all([once(source, "end"), once(createInterface(source), "line").then(pause)]);
  },
  async "is given to nobody by two readlines"(body, pause) {
    const source = Readable.fromWeb(body);
    createInterface(source);
    await Promise.all([once(source, "end"), once(createInterface(source), "line").then(pause)]);
  },
  async "waits in a stream that pipeTo has left open"(body, pause) {
    const { readable, writable } = roomy();
    await Promise.all([body.pipeTo(writable, { preventClose: true }), readable.getReader().read().then(pause)]);
  },
  async "is cancelled behind a stream that pipeTo has left open"(body, pause) {
    const { readable, writable } = roomy();
    const reader = readable.getReader();
    await Promise.all([body.pipeTo(writable, { preventClose: true }), reader.read().then(pause)]);
    await reader.cancel();
  },
  async "waits in a CompressionStream"(body, pause) {
    const { readable, writable } = new CompressionStream("gzip");
    await Promise.all([body.pipeTo(writable), readable.getReader().read().then(pause)]);
  },
  async "waits in a transform that was taken apart before any fetcher"(body, pause) {
    await Promise.all([body.pipeTo(early.writable), early.readable.getReader().read().then(pause)]);
  },
  async "waits for a web writer"(body, pause) {
    const stuck = new WritableStream({ write: () => pause().then(() => new Promise(() => {})) }, { highWaterMark: 8 });
    void body.pipeTo(stuck);
    await drained(body);
  },
  async "is cancelled by a web writer that fails"(body, pause) {
    await assert.rejects(body.pipeTo(failing(pause)), /full/);
  },
  async "is ended by a transformer"(body, pause) {
    for await (const _ of body.pipeThrough(terminating(pause)));
  },
  async "is ended by a transformer that holds the rest"(body, pause) {
    for await (const _ of body.pipeThrough(terminating(() => pause().then(() => drained(body)), 8)));
  },
  async "is ended by a transformer behind a decoder"(body, pause) {
    for await (const _ of body.pipeThrough(new TextDecoderStream()).pipeThrough(terminating(pause)));
  },
  async "is ended by a pipeline's transformer"(body, pause) {
    const first = terminating(() => pause().then(() => drained(body)), 8);
    const piping = (pipeline as (...all: unknown[]) => Promise<void>)(body, first);
    await Promise.allSettled([piping, first.readable.getReader().read()]);
  },
  async "is ended by a pair of streams that holds the rest"(body, pause) {
    const { readable, writable: out } = new TransformStream();
    const writable = failing(() => pause().then(() => drained(body)), 8);
    body.pipeThrough({ readable, writable });
    while (body.locked) await turn();
    await out.close();
  },
  async "is let go by a web writer that fails"(body, pause) {
    const writable = failing(() => pause().then(() => drained(body)), 8);
    await assert.rejects(body.pipeTo(writable, { preventCancel: true }), /full/);
  },
  async "is cancelled by the signal of a pipe whose transform stays open"(body, pause) {
    const stop = new AbortController();
    const transform = new TransformStream(
      { transform: () => pause().then(() => stop.abort()) },
      {},
      { highWaterMark: 1 },
    );
    body.pipeThrough(transform, { signal: stop.signal, preventAbort: true, preventClose: true });
    await drained(body);
  },
  async "is dropped by a Transform that fails"(body, pause) {
    const transform = (_chunk: unknown, _encoding: unknown, done: (error: Error) => void): void =>
      void pause()
        .then(() => ended)
        .then(() => done(new Error("full")));
    const source = Readable.fromWeb(body);
    const ended = once(source, "end");
    await assert.rejects(pipeline(source, new Transform({ transform }), records().resume()), /full/);
  },
  async "waits for a Transform that has given nothing out"(body, pause) {
    const source = Readable.fromWeb(body);
    source.pipe(new Transform({ transform: () => void pause() }));
    await once(source, "end");
  },
  async "is ended by take"(body, pause) {
    const source = Readable.fromWeb(body, { objectMode: true });
    await once(source, "readable").then(pause);
    await drained(body);
    await source.take(1).toArray();
  },
  async "is left by one loop, and found closed by the next,"(body, pause) {
    for await (const _ of body) if (await pause().then(() => true)) break;
    for await (const chunk of body) assert.fail(String(chunk));
  },
  "waits in Readable.from of its iterator": (body, pause) => readOnce(Readable.from(body.values()), pause),
  "is given to nobody by a Readable": (body, pause) => hearOnce(Readable.fromWeb(body), pause),
  "is given to nobody by a PassThrough": (body, pause) => hearOnce(Readable.fromWeb(body).pipe(records()), pause),
  "is given to nobody by a Transform": (body, pause) => hearOnce(Readable.fromWeb(body).pipe(copying()), pause),
  "is given to nobody by a pipeline": (body, pause) =>
    hearOnce(
      streams.pipeline(Readable.fromWeb(body), records(), () => {}),
      pause,
    ),
  async "waits for a writer that is destroyed"(body, pause) {
    const stuck = new Writable({ objectMode: true, write: () => void pause() });
    await pipeline(body, stuck, { end: false });
    stuck.destroy();
    await once(stuck, "close");
  },
  async "is left by its loop"(body, pause) {
    for await (const _ of body) return await pause();
  },
};
/** The past of a release by a reader of a stream's first part, once the trailer has come. */
async function pastAfterAPart(t: TestContext, read: (typeof partReaders)[string]): Promise<string> {
  const hops = await Hops.start(t);
  const signals = new EventEmitter();
  const url = await hops.service(async ({ response, pay }) => {
    response.write("accepted\n");
    await once(signals, "read");
    pay();
    response.end("paid");
  });
  const onTrailer = (): boolean => signals.emit("trailer");
  subscribe("undici:request:trailers", onTrailer);
  t.after(() => unsubscribe("undici:request:trailers", onTrailer));
  return fork(async () => {
    await read((await hops.call(url)).body!, async () => {
      signals.emit("read");
      await once(signals, "trailer");
    });
    return hops.release();
  });
}

for (const [name, read] of Object.entries(partReaders)) {
  test(`a stream that ${name} after a part marks its reader, although its trailer has come`, async (t) => {
    assert.equal(await pastAfterAPart(t, read), "missing");
  });
}

type Way = (body: ReadableStream<Uint8Array>) => AsyncIterable<unknown>;

/** The stream at which a pipeline's last stage reads. */
function piped(...stages: unknown[]): AsyncIterable<unknown> {
  let outlet: AsyncIterable<unknown>;
  const last = (source: AsyncIterable<unknown>): Promise<never> => ((outlet = source), new Promise(() => {}));
  (pipeline as (...all: unknown[]) => Promise<void>)(...stages, last).catch(() => {});
  return outlet!;
}

const { compose } = streams as unknown as { compose: (...stages: unknown[]) => Duplex };
const records = (): PassThrough => new PassThrough({ objectMode: true });
const roomy = (): TransformStream => new TransformStream({}, {}, { highWaterMark: 8 });
const untilClose: object = { close: ["close"] };
const untilEnd: object = { close: ["end"] };
const ways: Record<string, Way> = {
  "a pipeline": (body) => piped(body, records()),
  "a pipeline of two transforms": (body) => piped(body, records(), records()),
  "a pipeline of text": (body) => piped(body.pipeThrough(new TextDecoderStream()), records()),
  "a pipeline with a web transform": (body) => piped(body, new TextDecoderStream()),
  "a pipeline with a composed stream": (body) => piped(body, compose(records(), records())),
  "readline behind a pipeline"(body) {
    const input = records();
    pipeline(body, input).catch(() => {});
    return createInterface(input);
  },
  "readline after one that was closed"(body) {
    const input = records();
    createInterface(input).close();
    pipeline(body, input).catch(() => {});
    return createInterface(input);
  },
  "a pipe after one that was unpiped"(body) {
    const feed = Readable.fromWeb(body);
    feed.unpipe(feed.pipe(records()));
    return feed.pipe(records());
  },
  "map behind a pipeline"(body) {
    const input = records();
    pipeline(body, input).catch(() => {});
    return input.map((chunk) => chunk);
  },
  compose: (body) => compose(body, records()),
  "a Readable's compose": (body) => Readable.fromWeb(body).compose(records()),
  "a composed generator": (body) =>
    compose(Readable.fromWeb(body), async function* (source: AsyncIterable<unknown>) {
      yield* source;
    }),
  map: (body) => Readable.fromWeb(body).map((chunk) => chunk),
  filter: (body) => Readable.fromWeb(body).filter(() => true),
  "pipeTo a stream with room"(body) {
    const { readable, writable } = new TransformStream({}, {}, { highWaterMark: 8 });
    void body.pipeTo(writable);
    return readable;
  },
  "pipeTo a decoder before a Readable"(body) {
    const { readable, writable } = new TextDecoderStream();
    void body.pipeTo(writable);
    return Readable.fromWeb(readable, { objectMode: true });
  },
  "Duplex.from": (body) => Duplex.from(body),
  "Readable.from of a Readable": (body) => Readable.from(Readable.fromWeb(body)),
  "Readable.toWeb": (body) => Readable.toWeb(Readable.fromWeb(body)),
  "events.on of readline": (body) => on(createInterface(Readable.fromWeb(body)), "line", untilClose),
  "events.on of a Readable": (body) => on(Readable.fromWeb(body), "data", untilEnd),
  "events.on of a Readable of text": (body) => on(Readable.fromWeb(body).setEncoding("utf8"), "data", untilEnd),
  "a buffer behind a pipeline's web transform": (body) => piped(body, new TextDecoderStream(), records()),
  "a pipeline's web transform with room": (body) => piped(body, roomy()),
  "a pipeline of two web transforms": (body) => piped(body, new TransformStream(), roomy()),
  "a composed web transform": (body) => compose(body, new TextDecoderStream()),
  "pipeTo a pair of streams that is no TransformStream"(body) {
    const { readable, writable } = Duplex.toWeb(records());
    void body.pipeTo(writable);
    return readable;
  },
  "pipeTo Writable.toWeb"(body) {
    const buffer = records();
    void body.pipeTo(Writable.toWeb(buffer));
    return buffer;
  },
  "pipeTo a stream that stays open"(body) {
    const { readable, writable } = roomy();
    void body.pipeTo(writable, { preventClose: true }).then(() => writable.close());
    return readable;
  },
  "pipeTo a transform whose buffers came first"(body) {
    const { readable, writable } = new TransformStream();
    const lines = createInterface(Readable.fromWeb(readable.pipeThrough(new TransformStream())));
    void body.pipeTo(writable);
    return lines;
  },
  "Duplex.fromWeb": (body) => Readable.fromWeb(body).pipe(Duplex.fromWeb(roomy(), { objectMode: true })),
  tee: (body) => body.tee()[0].pipeThrough(roomy()),
};

function firstOf(way: Way): (typeof partReaders)[string] {
  return async (body, pause) => {
    await way(body)[Symbol.asyncIterator]().next().then(pause);
    await sleep(20); // the buffers take the rest
  };
}

for (const [name, way] of Object.entries(ways)) {
  test(`a stream through ${name} marks the reader of a part, and carries order to the reader of all`, async (t) => {
    assert.equal(await pastAfterAPart(t, firstOf(way)), "missing");
    const past = await pastAfterAPart(t, async (body, pause) => {
      const first = [pause];
      for await (const _ of way(body)) await first.pop()?.();
    });
    assert.equal(past, "paid");
  });
}

test("known bug: a pair of streams from before any fetcher hides that only a part of a stream was taken", async (t) => {
  const past = await pastAfterAPart(t, async (body, pause) => {
    const { readable, writable } = unwrappedToWeb(records());
    await Promise.all([body.pipeTo(writable), readable.getReader().read().then(pause)]);
  });
  assert.equal(past, "paid", "the bug is gone, so expect a mark and update the README");
});

/** Takes the first chunk from `events.on`, and lets the last one into its queue. */
async function lagging(source: Readable, pause: () => Promise<void>): Promise<AsyncIterableIterator<unknown>> {
  const chunks = on(source, "data", untilEnd);
  await chunks.next().then(pause);
  while (!source.readableEnded) await turn();
  return chunks;
}

test("a loop over events.on is marked until it takes the last chunk from the queue", async (t) => {
  const past = await pastAfterAPart(t, async (body, pause) => {
    const chunks = await lagging(Readable.fromWeb(body), pause);
    const other = new EventEmitter();
    const others = on(other, "data");
    other.emit("data", Buffer.from("paid"));
    await others.next();
    assert.equal(currentToken().lossy, true);
    await chunks.next();
  });
  assert.equal(past, "paid");
});

test("a loop that leaves events.on of a transform after a part is marked", async (t) => {
  const past = await pastAfterAPart(t, async (body, pause) => {
    const source = Readable.fromWeb(body).pipe(records());
    for await (const _ of on(source, "data")) break;
    await pause();
    while (!source.writableFinished) await turn();
  });
  assert.equal(past, "missing");
});

/** Passes each chunk on to a reader that takes only the first. */
async function relayAll(source: AsyncIterable<unknown>, pause: () => Promise<void>): Promise<void> {
  const buffer = records().once("data", () => void (buffer.pause(), pause()));
  const relay = async function* (): AsyncIterable<unknown> {
    for await (const chunk of source) yield chunk;
  };
  await pipeline(relay, buffer);
}

const wholeReaders: typeof partReaders = {
  async "a writer of records"(body, pause) {
    const first = [pause];
    const write = (_chunk: unknown, _encoding: unknown, done: () => void): void =>
      void Promise.resolve(first.pop()?.()).then(() => done());
    await pipeline(Readable.fromWeb(body), new Writable({ objectMode: true, write }));
  },
  async "a pipeline that ends in a hash"(body, pause) {
    const counted = new PassThrough().once("data", pause);
    await pipeline(body, counted, createHash("sha256"));
  },
  async "a composed stream of equal texts"(body, pause) {
    const pings = new Transform({ objectMode: true, transform: (_chunk, _encoding, done) => done(null, "ping") });
    const composed = compose(body, pings).once("data", () => void (pings.push("ping"), pause()));
    await once(composed, "end");
  },
  async "pipeTo a transform that gives nothing out"(body, pause) {
    const first = [pause];
    const { writable } = new TransformStream({ transform: () => void first.pop()?.() }, {}, { highWaterMark: 1 });
    await body.pipeTo(writable);
  },
  async "pipeTo a transform that stays open"(body, pause) {
    const { readable, writable } = new TransformStream();
    void Readable.fromWeb(readable).once("data", pause);
    await body.pipeTo(writable, { preventClose: true });
  },
  async "pipeTo a transform whose reader came first"(body, pause) {
    const { readable, writable } = new TransformStream();
    const read = once(Readable.fromWeb(readable).once("data", pause), "end");
    await Promise.all([read, body.pipeTo(writable)]);
  },
  async "a ring of pipes"(body, pause) {
    const [there, back] = [records(), new Transform({ transform: (_chunk, _encoding, done) => done() })];
    back.pipe(there, { end: false });
    back.push("hello");
    await once(Readable.fromWeb(body).once("data", pause).pipe(there).pipe(back), "finish");
  },
  "a generator that fills a buffer for another reader": (body, pause) => relayAll(body, pause),
  "a generator that does so from a Readable": (body, pause) => relayAll(Readable.fromWeb(body), pause),
  async "a loop of readline, up to the last line"(body, pause) {
    for await (const line of createInterface(Readable.fromWeb(body))) {
      if (line === "paid") break;
      await pause();
    }
  },
  async "a listener of readline"(body, pause) {
    await once(createInterface(Readable.fromWeb(body).pipe(new PassThrough())).once("line", pause), "close");
  },
  async "a loop of events.on, up to the last line"(body, pause) {
    for await (const [line] of on(createInterface(Readable.fromWeb(body)), "line")) {
      if (line === "paid") break;
      void pause();
    }
  },
  async "a reader that leaves map's stream at its last item"(body, pause) {
    for await (const text of Readable.fromWeb(body).map(String)) {
      if (text === "paid") return await drained(body);
      await pause();
    }
  },
  async "a program that destroys the writer that has taken it all"(body, pause) {
    const first = [pause];
    const writer = new Writable({ write: (_chunk, _encoding, done) => void (first.pop()?.(), done()) });
    await pipeline(body, writer, { end: false });
    writer.destroy();
  },
  async "a web writer"(body, pause) {
    const first = [pause];
    await body.pipeTo(new WritableStream({ write: () => first.pop()?.() }));
  },
  async "the reader of all behind a stream that stays open"(body, pause) {
    const { readable, writable } = new TransformStream();
    const loop = readable.pipeThrough(new TextDecoderStream()).values();
    await Promise.all([body.pipeTo(writable, { preventClose: true }), loop.next().then(pause), loop.next()]);
    await turn();
    await loop.return!();
  },
  async "a loop that reads on after a web writer has failed"(body, pause) {
    await assert.rejects(body.pipeTo(failing(pause), { preventCancel: true }), /full/);
    for await (const _ of body.values({ preventCancel: true }));
  },
  async "a loop that reads on after a transformer has ended"(body, pause) {
    for await (const _ of body.pipeThrough(terminating(pause), { preventCancel: true }));
    while (body.locked) await turn();
    for await (const _ of body);
  },
  async "the reader of a transformer that ends in its flush"(body, pause) {
    const transform = new TransformStream({ flush: (controller) => controller.terminate() });
    await once(Readable.fromWeb(body.pipeThrough(transform)).once("data", pause), "end");
  },
  async "a web writer that was transferred"(body, pause) {
    const first = [pause];
    const writable = new WritableStream({ write: () => first.pop()?.() });
    await body.pipeTo(structuredClone(writable, { transfer: [writable as never] }));
    await turn();
  },
  async "a listener for data beside a readline that gives one line"(body, pause) {
    const source = Readable.fromWeb(body).on("data", () => {});
    await Promise.all([once(source, "end"), once(createInterface(source), "line").then(pause)]);
  },
  async "a loop beside a readline that gives one line"(body, pause) {
    const source = Readable.fromWeb(body);
    createInterface(source).once("line", pause);
    for await (const _ of source);
  },
  async "a pipe that ends in a hash"(body, pause) {
    await once(Readable.fromWeb(body).once("data", pause).pipe(createHash("sha256")), "finish");
    await turn();
  },
  async "a program that awaits the finish of a Transform whose first chunk it took"(body, pause) {
    const copy = Readable.fromWeb(body).pipe(copying());
    await Promise.all([once(copy, "finish"), hearOnce(copy, pause)]);
  },
  async "a listener for data beside a pipe that gives one chunk"(body, pause) {
    const source = Readable.fromWeb(body).on("data", () => {});
    await hearOnce(source.pipe(records()), pause);
  },
  async "a program that takes a pipeline's first chunk, and then awaits its end"(body, pause) {
    const last = streams.pipeline(Readable.fromWeb(body), records(), () => {});
    await once(last, "data");
    await Promise.all([finished(last), pause()]);
  },
  async "a buffer of the program's own, which has then heard it all"(body, pause) {
    await once(Readable.fromWeb(body).once("data", pause), "end");
  },
};
for (const [name, read] of Object.entries(wholeReaders)) {
  test(`a stream carries order to ${name}`, async (t) => {
    assert.equal(await pastAfterAPart(t, read), "paid");
  });
}

const markedWholeReaders: typeof partReaders = {
  async "has awaited more after pipeTo while the transform holds some of it"(body, pause) {
    const { readable, writable } = roomy();
    void readable.getReader().read().then(pause);
    await body.pipeTo(writable);
    await turn();
  },
  async "has awaited a function that awaited pipeTo, while the transform holds some of it"(body, pause) {
    const { readable, writable } = roomy();
    void readable.getReader().read().then(pause);
    await body.pipeTo(writable);
  },
  async "is a Transform that fails at the last chunk"(body, pause) {
    const source = Readable.fromWeb(body).once("data", pause);
    const ended = once(source, "end");
    const transform = (chunk: Buffer, _encoding: unknown, done: (error?: Error) => void): void =>
      chunk.includes("paid") ? void ended.then(() => done(new Error("bad"))) : done();
    await assert.rejects(pipeline(source, new Transform({ transform })), /bad/);
  },
  "has awaited a pipeline whose last stage lost its listener for data": (body, pause) =>
    pipeline(Readable.fromWeb(body), copying().once("data", pause)).then(() => turn()),
  async "has ended its transformer at the last item"(body, pause) {
    const transform = (chunk: Uint8Array, controller: TransformStreamDefaultController): Promise<void> | void =>
      Buffer.from(chunk).toString() === "paid" ? controller.terminate() : pause();
    for await (const _ of body.pipeThrough(new TransformStream({ transform })));
  },
  async "took its last text from the queue of events.on"(body, pause) {
    for await (const _ of await lagging(Readable.fromWeb(body).setEncoding("utf8"), pause));
  },
  async "took its last line from the queue of events.on"(body, pause) {
    const source = Readable.fromWeb(body);
    const [ended, lines] = [once(source, "end"), on(createInterface(source), "line")];
    await lines.next().then(pause);
    await ended;
    assert.deepEqual((await lines.next()).value, ["paid"]);
  },
};
for (const [name, read] of Object.entries(markedWholeReaders)) {
  test(`known bug: the reader of a whole stream is marked if it ${name}`, async (t) => {
    assert.equal(await pastAfterAPart(t, read), "missing", "the bug is gone, so expect order and update the README");
  });
}

test("a pipeline's first text is traced although another stream has just given an equal one", async () => {
  const [first, second] = [textsOf("ping"), textsOf("ping")];
  const [read, held] = [records(), records()];
  void pipeline(first, read);
  await once(read, "data");
  await pipeline(second, held, { end: false });
  held.unshift(held.read());
  assert.equal(WebPipe.of(second).empty, false);
});

function textsOf(...texts: string[]): ReadableStream<string> {
  const body = Readable.toWeb(Readable.from(texts)) as ReadableStream<string>;
  WebPipe.of(body);
  return body;
}

test("known bug: a stage that has read a whole stream is marked while later buffers hold some of it", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response, pay }) => [response.flushHeaders(), pay(), response.end("paid")]);
  await fork(async () => {
    const stage = async function* (source: AsyncIterable<unknown>): AsyncIterable<unknown> {
      yield* source;
      hops.caller.emit("parcel", "P1", "released");
    };
    await compose((await hops.call(url)).body, stage).toArray();
  });
  assert.equal(await hops.pastOf("released"), "missing", "the bug is gone, so expect order and update the README");
});

/** Each calls `act` for the body's end, while a buffer that nobody has finished holds some of the body. */
const endHearers: Record<string, (body: ReadableStream<Uint8Array>, act: () => void) => unknown> = {
  "the flush of a transform behind pipeTo": (body, flush) =>
    body.pipeTo(new TransformStream({ flush }, {}, { highWaterMark: 8 }).writable),
  "an async flush behind pipeThrough": (body, act) =>
    body.pipeThrough(new TransformStream({ flush: () => turn().then(act) }, {}, { highWaterMark: 8 })),
  "the flush of a pipeline's web transform": (body, flush) =>
    (pipeline as (...all: unknown[]) => unknown)(body, new TransformStream({ flush }, {}, { highWaterMark: 8 })),
  "the flush of a Transform"(body, act) {
    const held = new PassThrough({ flush: (done) => (act(), done()) });
    held.unshift("first");
    held.read(1);
    Readable.fromWeb(body).pipe(held);
  },
  async "code that has just awaited pipeTo"(body, act) {
    await body.pipeTo(roomy().writable);
    act();
  },
};
for (const [name, read] of Object.entries(endHearers)) {
  test(`a stream carries order to ${name}, and not to the rest of its flow`, async (t) => {
    const hops = await Hops.start(t);
    const url = await hops.service(({ response, pay }) => [response.flushHeaders(), pay(), response.end("paid")]);
    await fork(async () => {
      const { body } = await hops.call(url);
      await new Promise((resolve) => read(body!, () => resolve(hops.caller.emit("parcel", "P1", "released"))));
      await turn();
      assert.equal(currentToken().lossy, true);
    });
    assert.equal(await hops.pastOf("released"), "paid");
  });
}

test("a ring of web pipes is walked once", async () => {
  const [body, there, back] = [textsOf(), new TransformStream(), new TransformStream()];
  await body.pipeTo(there.writable, { preventClose: true });
  void there.readable.pipeTo(back.writable);
  void back.readable.pipeTo(there.writable);
  assert.deepEqual([WebPipe.of(body).empty, WebPipe.of(body).left], [true, false]);
});

test("a loop that a stream's error ends unlocks the stream", async () => {
  const body = new ReadableStream({ pull: () => Promise.reject(new Error("cut")) });
  WebPipe.of(body);
  await assert.rejects(async () => {
    for await (const chunk of body) assert.fail(String(chunk));
  }, /cut/);
  assert.equal(body.locked, false);
});

test("a listener of readline is marked while its chunk has more lines", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response, pay }) => [response.flushHeaders(), pay(), response.end("a\npaid\n")]);
  const marked = await fork(async () => {
    const whole = Readable.fromWeb((await hops.call(url)).body!).pipe(new PassThrough());
    await once(whole, "finish");
    const seen: boolean[] = [];
    const lines = createInterface(whole).on("line", () => seen.push(currentToken().lossy));
    await once(lines, "close");
    return seen;
  });
  assert.deepEqual(marked, [true, false]);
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
  const { clocks } = Token.parse(onTheWire);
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

test("an earlier client, which names no host, gets its past back", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response }) => response.end());
  const text = fork(() => (hops.caller.emit("parcel", "P2", "cleared"), hops.caller.header()));
  const { headers } = await fetch(url, { headers: { [HEADER]: text, "rove-stream": "call" } });
  assert.equal(Token.parse(headers.get(HEADER) ?? "").clocks.size, 1);
});

test("a stream that is read to the end of its pipes carries order", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response, pay }) => [response.flushHeaders(), pay(), response.end("paid")]);
  const past = await fork(async () => {
    const { body } = await hops.call(url);
    for await (const _ of body!.pipeThrough(new TextDecoderStream()).pipeThrough(new TransformStream()));
    return hops.release();
  });
  assert.equal(past, "paid");
});

for (const name of ["from", "fromWeb"] as const) {
  test(`a stream that is read to its end through Readable.${name} carries order, also over a gateway`, async (t) => {
    const hops = await Hops.start(t);
    const origin = await hops.service(({ response, pay }) => [response.flushHeaders(), pay(), response.end("paid")]);
    const readable = ({ body }: Response): Readable =>
      name === "from" ? Readable.from(body!) : Readable.fromWeb(body!);
    const url = await hops.service(async ({ rove, response }) => readable(await fetcher(rove)(origin)).pipe(response));
    const past = await fork(async () => {
      assert.equal(Buffer.concat(await readable(await hops.call(url)).toArray()).toString(), "paid");
      return hops.release();
    });
    assert.equal(past, "paid");
  });
}

test("a layer that names its encoding first may compress a download", async (t) => {
  const hops = await Hops.start(t);
  const download = handler(hops.process(), (_request, response) => {
    response.writeHead(200, { "content-length": 2 * HUGE }).write(Buffer.alloc(HUGE));
    setImmediate(() => response.end(Buffer.alloc(HUGE)));
  });
  const url = await serve(t, (request, response) => {
    const [writeHead, write, end] = [response.writeHead, response.write, response.end].map((f) => f.bind(response)) as [
      (status: number) => ServerResponse,
      (chunk: Buffer) => boolean,
      (chunk: Buffer) => ServerResponse,
    ];
    Object.assign(response.setHeader("content-encoding", "gzip"), {
      writeHead: (status: number) => [response.removeHeader("content-length"), writeHead(status)],
      write: (chunk: Buffer) => write(gzipSync(chunk)),
      end: (chunk: Buffer) => end(gzipSync(chunk)),
    });
    download(request, response);
  });
  const response = await fork(() => hops.call(url));
  assert.equal(response.headers.get("content-length"), null);
  assert.equal((await response.arrayBuffer()).byteLength, 2 * HUGE);
});

// node-fetch 3 takes a trailer before a connection's end for a body that was cut short.
test("a caller that closes gets a trailer only if it asks", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(paysMidStream);
  for (const [asks, want] of [
    [{}, undefined],
    [{ te: "trailers" }, "end"],
  ] as const) {
    const answer = await plainGet(url, { connection: "close", ...asks });
    await answer.toArray();
    assert.deepEqual([answer.trailers["rove-stream"], HEADER in answer.trailers], [want, !!want]);
  }
});
