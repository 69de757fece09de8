import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import type { IncomingMessage, ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { all, audienceAt, type Client, fetcher, fork, handler, HEADER, type Options, Token } from "../src/index.js";
import { connect, FakeNode, serve } from "./fake.js";

type Handle = (response: ServerResponse, pay: () => void, request: IncomingMessage) => unknown;

/** A caller, and a service whose handler can emit "paid". */
async function pair(t: TestContext, handle: Handle, options: Options = {}) {
  const node = await FakeNode.start(t);
  const [caller, callee] = [connect(t, [node]), connect(t, [node], options)];
  const pay = (): void => void callee.emit("parcel", "P1", "paid");
  const url = await serve(
    t,
    handler(callee, (request, response) => handle(response, pay, request)),
  );
  const pastOf = async (type: string): Promise<string> => {
    await Promise.all([caller.flush(), callee.flush()]);
    return node.past("P1", type).join();
  };
  return { caller, callee, url, pastOf, call: fetcher(caller) };
}

const release = (rove: Client): void => void rove.emit("parcel", "P1", "released");

const answers: Record<string, Handle> = {
  "an error status": (response, pay) => [pay(), response.writeHead(500).end()],
  "an emit after writeHead": (response, pay) => [response.writeHead(200, { a: "b" }), pay(), response.end("ok")],
  "an emit between writes of one turn": (response, pay) => [response.write("a"), pay(), response.end("b")],
  "an emit after flushHeaders": (response, pay) => [response.flushHeaders(), pay(), response.end("b")],
  "an emit in the middle of a stream": async (response, pay) => {
    response.write("a");
    await nextTurn();
    pay();
    response.addTrailers({ sum: "1" });
    response.end("b");
  },
  "a flushed response of a stated length": (response, pay) => [
    response.writeHead(200, { "content-length": 1 }).flushHeaders(),
    pay(),
    response.end("x"),
  ],
  "a document whose writes are awaited": (response, pay) =>
    response.setHeader("content-length", 2).write("a", () => [pay(), response.end("b")]),
  "a redirect with an unfinished body": (response, pay, { url }) =>
    url === "/" ? [pay(), response.writeHead(303, { location: "/receipt" }).write("moved")] : response.end(),
  ...Object.fromEntries(
    [301, 302, 303, 307, 308].map((status): [string, Handle] => [
      `a ${status} redirect`,
      (response, pay, { url }) =>
        url === "/" ? [pay(), response.writeHead(status, { location: "/receipt" }).end("moved")] : response.end(),
    ]),
  ),
};
for (const [name, handle] of Object.entries(answers)) {
  test(`order comes back through ${name}`, async (t) => {
    const { caller, url, call, pastOf } = await pair(t, handle);
    await fork(async () => {
      await (await call(url, { method: "POST", body: "x" })).text();
      release(caller);
    });
    assert.equal(await pastOf("released"), "paid");
    // On a busy machine, loading `fetch` can block the process for longer than a dial may take.
    const errors = caller.errors.filter(({ message }) => !message.endsWith("it did not answer in time"));
    assert.deepEqual(errors, []);
  });
}

test("a refused redirect still brings its token", async (t) => {
  const { caller, url, call, pastOf } = await pair(t, answers["a 303 redirect"]!);
  await fork(async () => {
    await assert.rejects(call(url, { redirect: "error" }));
    release(caller);
  });
  assert.equal(await pastOf("released"), "paid");
});

test("what follows a part of a stream is never judged", async (t) => {
  const { caller, url, call, pastOf } = await pair(t, (response, pay) => [
    response.flushHeaders(),
    pay(),
    response.write("paid"),
  ]);
  await fork(async () => {
    const reader = (await call(url)).body!.getReader();
    await reader.read();
    await reader.cancel();
    release(caller);
  });
  assert.equal(await pastOf("released"), "missing");
});

test("what follows a part of a stream's clone is never judged", async (t) => {
  const { caller, url, call, pastOf } = await pair(t, (response, pay) => [
    response.flushHeaders(),
    pay(),
    response.write("a"),
  ]);
  await fork(async () => {
    await (await call(url)).clone().body!.getReader().read();
    release(caller);
  });
  assert.equal(await pastOf("released"), "missing");
});

test("a document leaves while its handler waits for the caller", async (t) => {
  let finish!: () => void;
  const { caller, url, call, pastOf } = await pair(t, (response, pay) => {
    response.setHeader("content-length", 2).write("a");
    finish = AsyncResource.bind(() => [pay(), response.end("b")]);
  });
  await fork(async () => {
    const response = await call(url);
    finish();
    assert.deepEqual(
      [response.url, response.headers.get("content-length"), await response.text()],
      [`${url}/`, "2", "ab"],
    );
    release(caller);
  });
  assert.equal(await pastOf("released"), "paid");
});

test("an outer layer's flush finds the writes before it", async (t) => {
  const rove = connect(t, [await FakeNode.start(t)]);
  const inner = handler(rove, (_, response: ServerResponse & { flush(): void }) => [
    response.write("a"),
    response.flush(),
  ]);
  const url = await serve(t, (request, response) => {
    let buffered = "";
    const write = (chunk: string): boolean => !!(buffered += chunk);
    const end = response.end.bind(response);
    inner(request, Object.assign(response, { write, flush: () => end(buffered) }));
  });
  assert.equal(await (await fetch(url)).text(), "a");
});

test("what follows an unreadable answer is never judged", async (t) => {
  const { caller, url, call, pastOf } = await pair(t, (response, pay) => [
    pay(),
    response.setHeader("long", "x".repeat(1 << 17)).end(),
  ]);
  await fork(async () => {
    await assert.rejects(call(url));
    release(caller);
  });
  assert.equal(await pastOf("released"), "missing");
});

test("a call that gets no answer adds no order", async (t) => {
  const abort = new AbortController();
  const { caller, url, call, pastOf } = await pair(t, (_, pay) => [pay(), abort.abort()]);
  await fork(async () => {
    await assert.rejects(call(url, { signal: abort.signal }));
    release(caller);
  });
  assert.equal(await pastOf("released"), "");
});

for (const [name, wrap] of Object.entries({
  "outside any flow": (work: () => Promise<unknown>) => work(),
  "to branches of no flow": (work: () => Promise<unknown>) => all([work]),
})) {
  test(`a reply ${name} is followed`, async (t) => {
    const { caller, url, call, pastOf } = await pair(t, (response, pay) => [pay(), response.end()]);
    await wrap(() => call(url));
    assert.equal(Token.parse(caller.export()).clock("parcel", "P1").latest.length, 1);
    assert.equal(
      caller.import("", () => caller.export()),
      "",
    );
    release(caller);
    assert.equal(await pastOf("released"), "paid");
  });
}

test("a request outside any flow, after an event outside any, is unsure", async (t) => {
  const { caller, url, call, pastOf } = await pair(t, (response, pay) => [pay(), response.end()]);
  caller.emit("parcel", "P1", "cleared");
  caller.header();
  await call(url);
  assert.equal(await pastOf("paid"), "missing");
});

test("the wrapper sends and returns what fetch does", async (t) => {
  const echo: Handle = async (response, _, request) => {
    const body = Buffer.concat(await request.toArray());
    const status = Number(request.url!.slice(1));
    if (status) response.writeHead(status, { location: status === 308 ? "/308" : "/" });
    response.end(`${request.method} ${request.headers["content-type"]} ${request.headers["x"]} ${body}`);
  };
  const { url, call } = await pair(t, echo);
  const post = { method: "POST", body: "amount=12", headers: { x: "1" } };
  for (const to of ["", "301", "303", "307", "308"].map((path) => `${url}/${path}`)) {
    const ways: (() => Parameters<typeof fetch>)[] = [
      () => [to, post],
      () => [to, Object.create(post) as RequestInit],
      () => [new URL(to), { ...post, method: "PUT" }],
      () => [to, { ...post, redirect: "manual" }],
      () => [new Request(to, post)],
      () => [to, new Request(url, post)],
      () => [to, { method: "POST", body: new Blob(["a"]).stream(), duplex: "half" }],
    ];
    for (const way of ways) {
      const outcome = (send: typeof fetch): Promise<unknown> =>
        fork(() => send(...way())).then(
          async (r) => [r.status, r.url, r.redirected, await r.text()],
          (error: Error) => error.name,
        );
      assert.deepEqual(await outcome(call), await outcome(fetch), `${to} ${way}`);
    }
  }
});

test("outsiders get tokens that only our services can read", async (t) => {
  const rove = connect(t, [await FakeNode.start(t)], { uninstrumented: ["*.internal"] });
  const seen: Headers[] = [];
  const call = fetcher(rove, async (input, init) => {
    seen.push(new Headers(init!.headers));
    const moved = String(input) === "http://pay.internal/";
    return new Response(null, moved ? { status: 307, headers: { location: "http://other.internal/" } } : {});
  });
  await fork(async () => {
    rove.emit("parcel", "P1", "cleared");
    await call("http://pay.internal/", { headers: { authorization: "secret" } });
    await call("https://api.example.com/", { headers: { [HEADER]: rove.header() } });
  });
  const tokens = seen.map((headers) => headers.get(HEADER)!);
  assert.deepEqual(
    tokens.map((text) => Buffer.from(text.slice(3), "base64url").includes("parcel")),
    [true, false, false],
  );
  assert.ok(tokens.every((text) => rove.parse(text).toString() === tokens[0]));
  assert.equal(seen[1]!.get("authorization"), null);
  assert.ok(connect(t, [await FakeNode.start(t)], { secret: "another" }).parse(tokens[1]).lossy);

  const { url } = await pair(t, (response, pay) => [pay(), response.end()]);
  const forms: Record<string, string>[] = [
    {},
    { "x-forwarded-for": "10.0.0.1, 192.0.2.1" },
    { forwarded: 'for="[2001:db8::1]:80";proto=http' },
  ];
  const replies = await Promise.all(
    forms.map((headers) => fetch(url, { method: "POST", headers: { ...headers, "rove-stream": "keeps" } })),
  );
  assert.deepEqual(
    replies.map((reply) => reply.headers.get(HEADER)!.slice(0, 2)),
    ["r1", "s1", "s1"],
  );
  assert.equal(audienceAt("pay:80", "[::1]:80", "::ffff:10.1.2.3", "a.b.svc.cluster.local."), "insiders");
});

test("a reply's head fits a proxy's 4 KiB", async (t) => {
  const { url, callee } = await pair(t, (response) => {
    for (let i = 0; i < 1000; i++) callee.emit("parcel", `KP${1e9 + i}`, "loaded");
    response.writeHead(200, { "set-cookie": "x".repeat(1500), [HEADER]: callee.header() }).end();
  });
  const { headers } = await fetch(url);
  assert.ok([...headers].join(": \r\n").length < 4000);
  const token = callee.parse(headers.get(HEADER)!);
  assert.ok(!token.lossy && token.refs.length === 1);
});

test("an answer in place of a handler's makes its caller unsure, also with no flow", async (t) => {
  process.env.ROVE_UNINSTRUMENTED = "*/health";
  t.after(() => delete process.env.ROVE_UNINSTRUMENTED);
  for (const inFork of [true, false]) {
    const { caller, callee, call, pastOf } = await pair(t, () => {});
    const paying = handler(callee, (request, response) => {
      if (request.url === "/pay") callee.emit("parcel", "P0", "paid");
      response.end();
    });
    const url = await serve(t, (request, response) => {
      const status = Number(request.url!.split("?")[1]);
      return status ? response.writeHead(status).end() : paying(request, response);
    });
    const get = async (path: string): Promise<string> => (await call(url + path)).text();
    for (const path of ["/health?503", "/health", "/health?503"]) await get(path);
    await fork(async () => [await get("/pay"), caller.emit("parcel", "P1", "sure")]);
    assert.equal(await pastOf("sure"), "");
    const work = async (): Promise<unknown> => [await get("/pay?200"), caller.emit("parcel", "P1", "released")];
    await (inFork ? fork(work) : work());
    assert.match(await pastOf("released"), /missing/);
  }
});

test("a response that varies on everything keeps its bare star, which alone stops a cache", async (t) => {
  const { url } = await pair(t, (response) => response.writeHead(200, { vary: "*" }).end());
  const response = await fetch(url, { headers: { [HEADER]: Token.lost.toString() } });
  assert.equal(response.headers.get("vary"), "*");
});
