import assert from "node:assert/strict";
import { once } from "node:events";
import type { RequestListener, ServerResponse } from "node:http";
import { createConnection } from "node:net";
import { Duplex, PassThrough, Readable, Writable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { fork, handler } from "../src/index.js";
import { serve } from "./fake.js";
import { Hops } from "./hops.js";

/** Notes what a step returns or throws. */
type Try = (step: () => unknown) => void;

const handlers: Record<string, (response: ServerResponse, attempt: Try) => unknown> = {
  "ends at once": (response) => response.end("ok"),
  "names a status and a message": (response) => response.writeHead(799, "Très bien", { A: ["1", "2"], b: 3 }).end("ok"),
  "gives its fields after no message": (response) => response.writeHead(200, undefined, { a: "1" }).end(),
  "repeats a field in a list": (response) => response.writeHead(200, ["Set-Cookie", "a", "Set-Cookie", "b"]).end("ok"),
  "gives pairs": (response, attempt) => {
    try {
      response.writeHead(200, [
        ["a", "1"],
        ["a", "2"],
      ]);
    } catch {
      attempt(() => "refused"); // as by Node.js 20 once a field is set, with a code that depends on the number of pairs
    }
    response.end("ok");
  },
  "sets fields in both ways": (response, attempt) => {
    response.setHeader("B", "1").setHeader("a", "1").writeHead(200, { b: "2", C: "3" });
    attempt(() => [response.getHeader("c"), response.getHeader("b")]);
    response.end("ok");
  },
  "changes its fields and status after writeHead": (response, attempt) => {
    const fields = { a: ["1"] };
    response.writeHead(201, fields);
    attempt(() => [response.headersSent, response.statusCode, response.statusMessage, !response.getHeader("a")]);
    [fields.a[0], response.statusCode, response.statusMessage] = ["2", 500, "No"];
    response.end("ok");
    attempt(() => response.headersSent);
  },
  ...Object.fromEntries(
    ["setHeader", "appendHeader", "removeHeader", "writeHead"].map((name) => [
      `calls ${name} too late`,
      (response: ServerResponse, attempt: Try) => {
        response.writeHead(200);
        attempt(() => !Reflect.apply(Reflect.get(response, name), response, name === "writeHead" ? [500] : ["a", "b"]));
        response.end("ok");
      },
    ]),
  ),
  "mends its mistakes": (response, attempt) => {
    attempt(() => response.writeHead(1));
    attempt(() => response.writeHead(200, { a: "\n" }));
    attempt(() => response.writeHead(200, ["odd"]));
    attempt(() => response.write(7));
    attempt(() => response.end(7));
    response.end("ok");
  },
  "has trailers": (response) => [response.writeHead(200).addTrailers({ sum: "1" }), response.end("ok")],
  "writes a body for a 204": (response) => [response.writeHead(204).write("a"), response.end()],
  "states a length, and streams": async (response) => {
    response.writeHead(200, { "content-length": 2 << 20 }).flushHeaders();
    await turn();
    response.write(Buffer.alloc(1 << 20));
    response.end(Buffer.alloc(1 << 20));
  },
  "falls short of its length": (response) => response.setHeader("content-length", 3).end("ok"),
  "fails after writeHead": (response) => response.writeHead(200).destroy(),
  pipes: (response) => Readable.from(["a", "b"]).pipe(response),
};

function compress(response: ServerResponse): void {
  const { writeHead, write, end } = response as unknown as Record<string, (...args: unknown[]) => unknown>;
  Object.assign(response, {
    writeHead: (...args: unknown[]) => writeHead!.apply(response.setHeader("content-encoding", "gzip"), args),
    write: (chunk: string) => {
      if (!Reflect.get(response, "_header")) response.writeHead(response.statusCode); // as older middleware does
      return write!.call(response, gzipSync(chunk));
    },
    end: (chunk = "") => end!.call(response, gzipSync(chunk)),
  });
}

const layers: Record<
  string,
  (handle: RequestListener, wrap: (inner: RequestListener) => RequestListener) => RequestListener
> = {
  alone: (handle, wrap) => wrap(handle),
  "under a layer": (handle, wrap) => (request, response) => [compress(response), wrap(handle)(request, response)],
  "over a layer": (handle, wrap) => wrap((request, response) => [compress(response), handle(request, response)]),
};

/** A response's bytes, but for its date and rove's fields. */
async function bytesFrom(url: string, method: string): Promise<string> {
  const socket = createConnection(Number(new URL(url).port), "127.0.0.1");
  socket.write(`${method} / HTTP/1.1\r\nHost: a\r\nRove-Stream: keeps\r\nConnection: close\r\n\r\n`);
  const text = Buffer.concat(await socket.toArray()).toString("latin1");
  const head = text.indexOf("\r\n\r\n");
  return text.slice(0, head).replace(/\r\n(date|rove-\w+): [^\r]*/gi, "") + text.slice(head);
}

for (const [name, handle] of Object.entries(handlers)) {
  test(`a handler that ${name} sends and sees the same with the wrapper`, async (t) => {
    const rove = (await Hops.start(t)).process();
    for (const [where, layer] of Object.entries(layers)) {
      const outcome = async (method: string, wrapped: boolean): Promise<unknown> => {
        const seen: unknown[] = [];
        const attempt: Try = (step) => {
          try {
            seen.push(step());
          } catch (error) {
            seen.push((error as { code: string }).code);
          }
        };
        const listener: RequestListener = (_, response) => [
          rove.emit("parcel", "P1", "paid"),
          handle(response, attempt),
        ];
        const url = await serve(
          t,
          layer(listener, (inner) => (wrapped ? handler(rove, inner) : inner)),
        );
        return [await bytesFrom(url, method), seen];
      };
      for (const method of ["GET", "HEAD"]) {
        assert.deepEqual([where, await outcome(method, true)], [where, await outcome(method, false)]);
      }
    }
  });
}

test("the readers of a streamed response give what fetch's own do", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response }) => {
    response.writeHead(799, { "content-type": "application/x-www-form-urlencoded" }).write("\ufeffa=é");
    response.end("&b=2");
  });
  const reads: ((response: Response) => Promise<unknown>)[] = [
    (response) => response.text(),
    (response) => response.json(),
    (response) => response.arrayBuffer(),
    (response) => response.blob().then(({ type, size }) => [type, size]),
    (response) => response.formData().then((form) => [...form]),
    (response) => response.text().then(() => response.text()),
    (response) => Promise.all([response.clone().text(), response.text(), response.bodyUsed]),
  ];
  for (const read of reads) {
    const outcome = (send: typeof fetch): Promise<unknown> => fork(() => send(url).then(read).catch(String));
    assert.deepEqual(await outcome(hops.call), await outcome(fetch));
  }
});

function members(): unknown {
  const classes = [Readable, Writable, Duplex, ReadableStream, TransformStream, WritableStreamDefaultWriter, Response];
  return classes.map(({ prototype }) =>
    Object.getOwnPropertyNames(prototype).map((name) => Object.getOwnPropertyDescriptor(prototype, name)),
  );
}
const MEMBERS = members();

test("no class of streams is changed", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(({ response }) => Readable.from(["a", "b"]).pipe(response));
  await fork(async () => once(Readable.fromWeb((await hops.call(url)).body!).resume(), "end"));
  assert.deepEqual(members(), MEMBERS);
});

test("a pipeline ends well although its caller had the whole body sooner", async (t) => {
  const [hops, source] = [await Hops.start(t), new PassThrough()];
  let piped: Promise<void> | undefined;
  const url = await hops.service(
    ({ response }) => (piped = pipeline(source, response.setHeader("content-length", 2 << 20))),
  );
  source.write(Buffer.alloc(2 << 20));
  const body = await fork(async () => (await hops.call(url)).arrayBuffer());
  source.end();
  await piped;
  assert.equal(body.byteLength, 2 << 20);
});

test("a loop that a stream's error ends sees what it would with fetch", async (t) => {
  const hops = await Hops.start(t);
  let open: ServerResponse | undefined;
  const url = await hops.service(({ response }) => (open = response).write("a"));
  const outcome = async (send: typeof fetch): Promise<unknown> => {
    const body = (await send(url)).body!;
    try {
      for await (const _ of body) open?.destroy();
    } catch (error) {
      return [String(error), body.locked];
    }
    return assert.fail("the body ended well");
  };
  assert.deepEqual(await fork(() => outcome(hops.call)), await outcome(fetch));
});
