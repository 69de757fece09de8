import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { Readable } from "node:stream";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as undici from "undici";
import { fetcher, fork } from "../src/index.js";
import { Hops } from "./hops.js";

const through = (dispatcher: undici.Dispatcher): RequestInit => ({ dispatcher }) as unknown as RequestInit;

/** The keys whose payments the current flow follows. */
async function keys(hops: Hops): Promise<string[]> {
  const [past, found] = [hops.caller.past(), [] as string[]];
  for (const key of "abcdefghij") {
    const notes = await Promise.all(past.refs.map((id) => hops.node.ask(id, "parcel", key)));
    const tokens = [past, ...notes.flatMap((note) => note!.map(({ token }) => token))];
    if (tokens.some((token) => token.clocks.has(`6:parcel${key}`))) found.push(key);
  }
  return found;
}

const dispatchers: Record<string, () => undici.Dispatcher> = {
  "a pool": () => new undici.Agent({ connections: 2 }),
  "retries after an error": () => new undici.RetryAgent(new undici.Agent(), { minTimeout: 1, throwOnError: false }),
};
for (const [name, make] of Object.entries(dispatchers)) {
  for (const streamed of [false, true]) {
    test(`each flow gets just its own ${streamed ? "references" : "headers"} through ${name}`, async (t) => {
      const hops = await Hops.start(t);
      const tried = new Set<string>();
      const url = await hops.service(async ({ rove, request, response }) => {
        const key = request.url!.slice(1);
        if (name.startsWith("retries") && !tried.has(key)) return void response.writeHead(tried.add(key) && 503).end();
        if (streamed) response.flushHeaders();
        await sleep(5);
        rove.emit("parcel", key, "paid");
        response.end("paid");
      });
      const dispatcher = make();
      t.after(() => dispatcher.destroy());
      const heard = (key: string): Promise<string[]> =>
        fork(async () => {
          await (await hops.call(`${url}/${key}`, through(dispatcher))).text();
          await sleep(50);
          assert.ok(!hops.caller.past().lossy);
          return keys(hops);
        });
      for (const round of ["abcde", "fghij"]) {
        assert.deepEqual(
          await Promise.all(Array.from(round, heard)),
          Array.from(round, (key) => [key]),
        );
      }
    });
  }
}

test("another fetch takes its own Request", async (t) => {
  const hops = await Hops.start(t);
  const url = await hops.service(async ({ request, response, pay }) => {
    pay();
    if (request.url === "/") response.writeHead(307, { location: "/again" }).end();
    else response.end(`${request.headers["x"]} ${Buffer.concat(await request.toArray())}`);
  });
  const call = fetcher(hops.caller, undici.fetch as unknown as typeof fetch);
  const request = new undici.Request(url, { method: "POST", body: "b", headers: { x: "a" } });
  assert.equal(await fork(async () => (await call(request as unknown as Request)).text()), "a b");
});

test("a fetch whose bodies are streams of Node's own follows a redirect", async (t) => {
  const hops = await Hops.start(t);
  const body = Readable.from(["moved"]);
  const answers = [{ status: 302, headers: new Headers({ location: "/again" }), body }, new Response("ok")];
  const call = fetcher(hops.caller, async () => answers.shift() as Response);
  assert.equal(await fork(async () => (await call("http://127.0.0.1/")).text()), "ok");
  assert.ok(body.destroyed);
});

test("a body that a dispatcher has resumed is counted for neither call", async (t) => {
  const hops = await Hops.start(t);
  const answered = new EventEmitter();
  const url = await hops.service(async ({ request, response, pay }) => {
    if (request.headers.range) return void response.writeHead(206, { "content-range": "bytes 1-1/2" }).end("b");
    response.setHeader("content-length", 2).write("a");
    await once(answered, "read");
    request.socket.cork();
    pay();
    response.write("b");
    response.destroy();
  });
  const dispatcher = new undici.RetryAgent(new undici.Agent(), { minTimeout: 1 });
  t.after(() => dispatcher.destroy());
  await fork(async () => {
    const text = (await hops.call(url, through(dispatcher))).text();
    answered.emit("read");
    assert.deepEqual([await text, await hops.release()], ["ab", "missing"]);
  });
});
