import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readdirSync } from "node:fs";
import { createServer } from "node:http";
import { createConnection, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { Reader } from "../src/bytes.js";
import { type Frame, FrameReader, Kind } from "../src/frames.js";
import { now } from "../src/ring.js";
import { eventually, FakeNode, Result, serve, spool } from "./fake.js";

/** Runs a program that emits one event with default options and never closes its client. It returns standard error. */
function emitAndEnd(...urls: string[]): Promise<string> {
  return runAndEnd(`emit("paid");`, urls);
}

async function runAndEnd(work: string, urls: string[], beforeImport = "", flags: string[] = []): Promise<string> {
  const program = `
    ${beforeImport}
    const { Client } = await import(${JSON.stringify(new URL("../src/index.js", import.meta.url))});
    const rove = new Client({ nodes: ${JSON.stringify(urls)} });
    const emit = (type) => rove.emit("parcel", "P1", type);
    ${work}`;
  return (await promisify(execFile)(process.execPath, [...flags, "--input-type=module", "--eval", program])).stderr;
}

const endings: Record<string, string> = {
  "blocks for over 10 s while it dials": `
    emit("paid");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10_100);
    emit("released");`,
  "calls process.exit()": `emit("paid"); emit("released"); process.exit();`,
  "exits with a stream open": `emit("paid"); await rove.flush(); emit("released"); process.exit();`,
  "emits in listeners for exit": `for (const type of ["paid", "released"]) process.on("exit", () => emit(type));`,
  "emits only in a listener for beforeExit": `process.once("beforeExit", () => [emit("paid"), emit("released")]);`,
  "emits in an async listener for beforeExit": `
    process.once("beforeExit", async () => {
      for (const type of ["paid", "released"]) await emit(await type);
    });`,
  "first prints in a listener for beforeExit": `
    process.once("beforeExit", () => [console.log("done"), emit("paid"), emit("released")]);`,
  "shuts down in two phases": `
    process.once("beforeExit", () => {
      emit("paid");
      setImmediate(() => process.once("beforeExit", () => emit("released")));
    });`,
  "starts the second phase of its shutdown some ticks later": `
    process.once("beforeExit", async () => {
      emit("paid");
      for (let i = 0; i < 3; i++) await new Promise(process.nextTick);
      setImmediate(() => process.once("beforeExit", () => emit("released")));
    });`,
  "compresses between two phases of its shutdown": `
    const { gzip } = await import("node:zlib");
    process.once("beforeExit", () => {
      emit("paid");
      gzip("log", () => process.once("beforeExit", () => emit("released")));
    });`,
  "compresses between two phases that are bound methods": `
    const { gzip } = await import("node:zlib");
    const till = {
      pay() {
        emit("paid");
        gzip("log", () => {});
        process.once("beforeExit", this.release.bind(this));
      },
      release: () => emit("released"),
    };
    process.once("beforeExit", till.pay.bind(till));`,
  "compresses between two phases that bind the same method": `
    const { gzip } = await import("node:zlib");
    function stop(type, next) {
      emit(type);
      if (next) gzip("log", () => process.once("beforeExit", stop.bind(null, next)));
    }
    process.once("beforeExit", stop.bind(null, "paid", "released"));`,
  "runs two phases in one prepended listener": `
    const types = ["paid", "released"];
    process.prependListener("beforeExit", () => {
      if (types.length > 0) emit(types.shift());
      if (types.length > 0) setImmediate(() => {});
    });`,
  "has replaced the global performance, as fake timers do": `
    globalThis.performance = { now: Date.now, eventLoopUtilization() {} };
    emit("paid");
    emit("released");`,
  "ends with fake timers in place": `
    globalThis.setTimeout = () => ({ unref() {} });
    emit("paid");
    emit("released");`,
  "runs out its fake timers during a flush": `
    const [real, timers] = [setTimeout, []];
    emit("paid");
    await rove.flush();
    emit("released");
    globalThis.setTimeout = (work) => (timers.push(work), { unref() {} });
    const flushed = rove.flush();
    globalThis.setTimeout = real;
    for (const work of timers) work();
    await flushed;`,
  "works on after beforeExit, and emits at the next": `
    process.once("beforeExit", async () => {
      emit("paid");
      await rove.flush();
      for (let i = 0; i < 20; i++) await new Promise((resolve) => setTimeout(resolve, 20));
      process.once("beforeExit", () => emit("released"));
    });`,
};
for (const [name, work] of Object.entries(endings)) {
  test(`a program that ${name} loses no event`, async (t) => {
    const node = await FakeNode.start(t);
    assert.doesNotMatch(await runAndEnd(work, [node.url]), /unsent/);
    assert.deepEqual([...new Set(node.events.map((e) => e.type))], ["paid", "released"]);
  });
}

const FAKE_TIMERS = `
  const realTimers = { setTimeout, clearTimeout };
  Object.assign(globalThis, { setTimeout: () => ({ unref() {} }), clearTimeout() {} });`;

for (const [name, ending] of Object.entries({ ends: "", closes: "await rove.close();" })) {
  test(`a program that imported the client under fake timers ${name} with no loss`, async (t) => {
    const node = await FakeNode.start(t);
    await runAndEnd(`Object.assign(globalThis, realTimers); emit("paid"); ${ending}`, [node.url], FAKE_TIMERS);
    assert.equal(node.events[0]?.type, "paid");
  });
}

test("a program with fake timers from before the import to its end loses no event", async (t) => {
  const node = await FakeNode.start(t);
  let tries = 0;
  node.policy = () => (++tries < 3 ? Result.retry : Result.acked);
  assert.doesNotMatch(await runAndEnd(`emit("paid");`, [node.url], FAKE_TIMERS), /unsent/);
  assert.equal(node.events[0]?.type, "paid");
});

const repeaters: Record<string, string> = {
  "at every beforeExit": `process.on("beforeExit", () => emit("paid"));`,
  "first at every beforeExit": `process.prependListener("beforeExit", () => emit("paid"));`,
  "in ever new listeners for beforeExit": `
    const listen = () => process.once("beforeExit", () => [emit("paid"), listen()]);
    listen();`,
  "in ever new listeners that it adds some ticks later": `
    const listen = () => process.once("beforeExit", async () => {
      emit("paid");
      for (let i = 0; i < 3; i++) await new Promise(process.nextTick);
      listen();
    });
    listen();`,
};
for (const [name, work] of Object.entries(repeaters)) {
  test(`a program that emits ${name} ends`, { timeout: 60_000 }, async (t) => {
    const node = await FakeNode.start(t);
    assert.doesNotMatch(await runAndEnd(work, [node.url]), /unsent/);
    assert.equal(node.events[0]?.type, "paid");
  });
}

test("a listener for beforeExit that runs again after unseen work loses no event", async (t) => {
  const work = `
    let left = 50;
    process.on("beforeExit", async () => {
      if (left === 0) return;
      emit("paid");
      for (let i = 0; i < 3; i++) await new Promise(process.nextTick);
      if (--left > 0) setImmediate(() => {});
    });`;
  const node = await FakeNode.start(t);
  assert.doesNotMatch(await runAndEnd(work, [node.url]), /unsent/);
  assert.equal(new Set(node.events.map((e) => e.seq)).size, 50);
});

test("a program that fails keeps its status, and loses neither events nor notes", async (t) => {
  const [down, node] = [await FakeNode.start(t), await FakeNode.start(t)];
  down.setDown(true);
  const work = `rove.import("", () => [rove.openCall().end(), emit("paid")]); throw new Error("bad luck");`;
  await assert.rejects(runAndEnd(work, [down.url, node.url]), { code: 1, stderr: /bad luck/ });
  assert.deepEqual([node.events.length, node.notes.size], [1, 1]);
});

test("a program that ends with events unanswered does not get to its end", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = (event) => (event.type === "paid" ? Result.acked : undefined);
  const work = `emit("paid"); await rove.flush(); emit("released"); process.exit();`;
  assert.match(await runAndEnd(work, [node.url]), /ends with events unsent/);
  await eventually(() => node.abandoned > 0);
});

test("a program that just ends loses no event", async (t) => {
  const node = await FakeNode.start(t);
  assert.equal(await emitAndEnd(node.url), "");
  assert.deepEqual([...new Set(node.events.map((e) => e.type))], ["paid"]);
  assert.equal(new Set(node.events.map((e) => `${e.source}:${e.seq}`)).size, 1, "a repeat is the same event");
  assert.equal(
    node.frames.findLast((frame) => frame !== "poll"),
    "end",
  );
});

const SLOW_THREADS = `
  const { default: threads } = await import("node:worker_threads");
  threads.Worker = class extends threads.Worker {
    constructor(program, options) {
      super("Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2500);" + program, options);
    }
  };
  (await import("node:module")).syncBuiltinESMExports();`;

test("an exit on a machine so busy that a thread takes seconds to start loses no event", async (t) => {
  const node = await FakeNode.start(t);
  assert.equal(await runAndEnd(`emit("paid"); process.exit();`, [node.url], SLOW_THREADS), "");
  assert.equal(node.events[0]?.type, "paid");
  assert.equal(
    node.frames.findLast((frame) => frame !== "poll"),
    "end",
  );
});

test("a refusal is not silent by default", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = () => Result.refused;
  assert.match(await emitAndEnd(node.url), /RoveWarning: the node refused an event/);
});

test("a program whose node is down ends all the same, and says what is lost", async (t) => {
  const node = await FakeNode.start(t);
  node.setDown(true);
  const warnings = (await emitAndEnd(node.url)).match(/RoveWarning: .*/g) ?? [];
  assert.equal(warnings.length, 2);
  assert.match(warnings.join(), /503.*ends with events unsent/);
});

test("a program that exits before any node has answered says why its events are unsent", async (t) => {
  const node = await FakeNode.start(t);
  node.setDown(true);
  assert.match(await runAndEnd(`emit("paid"); await null; process.exit();`, [node.url]), /answered 503.*unsent/s);
});

test("a program ends while dials to its nodes get no answer", { timeout: 35_000 }, async (t) => {
  // A listener that accepts nothing, and whose queue is full, is as silent as a machine that is cut off.
  const listener = new Worker(
    `const server = require("node:net").createServer().listen({ port: 0, host: "127.0.0.1", backlog: 1 }, () => {
      require("node:worker_threads").parentPort.postMessage(server.address().port);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
    });`,
    { eval: true },
  );
  const [port] = (await once(listener, "message")) as [number];
  const queue = Array.from({ length: 4 }, () => createConnection(port, "127.0.0.1").on("error", () => {}));
  t.after(() => [queue.map((socket) => socket.destroy()), listener.terminate()]);
  const urls = Array.from({ length: 40 }, (_, i) => `http://127.0.0.1:${port}/${i}`); // a round of them takes 40 s
  const tellPatience = `(await import(${JSON.stringify(new URL("../src/exit.js", import.meta.url))})).leaveAtExit({
    leave: (deadline) => (console.error("it waits", Math.ceil((deadline - performance.now()) / 1000), "s"), true),
  });`;
  const said = await runAndEnd(`emit("paid");`, urls, tellPatience);
  assert.match(said, /ends with events unsent/);
  assert.match(said, /it waits 9 s/); // the dial has taken the rest
});

const typesAt = (node: FakeNode): string[] => [...new Set(node.events.map((e) => e.type))];
const TERMINATE = `setInterval(() => {}, 1000); process.kill(process.pid);`;

const signalled: Record<string, string> = {
  "has no listener": TERMINATE,
  "has had a listener": `process.on("SIGTERM", emit); await null; process.off("SIGTERM", emit); ${TERMINATE}`,
  "repeats the signal if its listener is the only one": `
    process.on("SIGTERM", function last() {
      if (process.listenerCount("SIGTERM") === 1) process.off("SIGTERM", last).kill(process.pid);
    });
    ${TERMINATE}`,
  "has further steps that never yield": `process.kill(process.pid); console.error("the next step"); process.exit(0);`,
  "repeats the signal once its work has ended": `
    const work = setInterval(() => {}, 1000);
    process.once("SIGTERM", () => setTimeout(() => [clearInterval(work), process.kill(process.pid)]));
    process.kill(process.pid);`,
};
for (const [name, work] of Object.entries(signalled)) {
  test(`SIGTERM ends a program that ${name}`, async (t) => {
    const node = await FakeNode.start(t);
    const program = `emit("paid"); await rove.flush(); ${work}`;
    await assert.rejects(runAndEnd(program, [node.url]), { signal: "SIGTERM", stderr: "" });
  });
}

test("SIGTERM with no listener loses no event of a program whose ring is in memory and whose line is open", async (t) => {
  const node = await FakeNode.start(t);
  const work = `emit("paid"); await rove.flush(); emit("packed"); emit("released"); process.kill(process.pid);`;
  await assert.rejects(runAndEnd(work, [node.url]), { signal: "SIGTERM" });
  await eventually(() => node.abandoned > 0);
  assert.deepEqual(typesAt(node), ["paid", "packed", "released"]);
});

test("what a killed program leaves goes with its next start", async (t) => {
  const [node, directory] = [await FakeNode.start(t), spool(t)];
  await assert.rejects(runAndEnd(`emit("paid"); process.kill(process.pid, "SIGKILL");`, [node.url]), {
    signal: "SIGKILL",
  });
  assert.deepEqual(typesAt(node), []);
  const work = `const fs = await import("node:fs");
    while (fs.readdirSync("${directory}").length > 2) await new Promise((done) => setTimeout(done, 10));`;
  await runAndEnd(work, [node.url]);
  assert.deepEqual([typesAt(node), readdirSync(directory)], [["paid"], []]);
});

test("SIGTERM is left to a program that listens for it", async (t) => {
  const node = await FakeNode.start(t);
  const stop = `() => setTimeout(() => [emit("released"), process.exit()], 50)`;
  await runAndEnd(`emit("paid"); process.prependOnceListener("SIGTERM", ${stop}); ${TERMINATE}`, [node.url]);
  assert.deepEqual(typesAt(node), ["paid", "released"]);
});

test("a listener for exit may emit many events", async (t) => {
  const node = await FakeNode.start(t);
  const work = `process.on("exit", () => { for (let i = 0; i < 5000; i++) emit("paid"); }); await null; process.exit();`;
  assert.equal(await runAndEnd(work, [node.url]), "");
  assert.equal(new Set(node.events.map((e) => e.seq)).size, 5000);
});

test("the events of a listener for exit do not each try a failing node", async (t) => {
  const node = await FakeNode.start(t);
  const dialers = new Set<unknown>();
  const failing = await serve(t, (request, response) => [dialers.add(request.socket), response.writeHead(503).end()]);
  const work = `process.on("exit", () => { for (let i = 0; i < 12; i++) emit("paid"); }); process.exit();`;
  await runAndEnd(work, [failing, node.url]);
  assert.equal(new Set(node.events.map((e) => e.seq)).size, 12);
  assert.ok(dialers.size < 6, `the failing node got ${dialers.size} dials`);
});

const isKnown = (flag: string): boolean => process.allowedNodeEnvironmentFlags.has(flag);
const NO_THREADS = [
  ["--permission", "--experimental-permission"].find(isKnown)!,
  "--allow-fs-read=*",
  ...["--allow-net"].filter(isKnown),
];

/** A node that drains the test's rings, and takes no events until it is called. */
async function slowDrainer(t: TestContext): Promise<{ url: string; types: () => Promise<string[]> }> {
  const [slow, node, directory] = [await FakeNode.start(t), await FakeNode.start(t), spool(t)];
  slow.policy = () => undefined;
  slow.drain(t, directory);
  const types = async (): Promise<string[]> => {
    node.drain(t, directory);
    await eventually(() => node.events.length > 0);
    return typesAt(node);
  };
  return { url: slow.url, types };
}

test("process.exit() loses no event of a program that may start no thread", async (t) => {
  const { url, types } = await slowDrainer(t);
  await runAndEnd(`emit("paid"); process.exit();`, [url], "", [...NO_THREADS, "--allow-fs-write=/dev/shm/*"]);
  assert.deepEqual(await types(), ["paid"]);
});

test("a program that may neither write nor start a thread says what process.exit() has lost", async (t) => {
  const node = await FakeNode.start(t);
  assert.match(await runAndEnd(`emit("paid"); process.exit();`, [node.url], "", NO_THREADS), /unsent/);
});

test("process.exit() sends the events of a program that may start no thread on its open line", async (t) => {
  const node = await FakeNode.start(t);
  await runAndEnd(`emit("paid"); await rove.flush(); emit("released"); process.exit();`, [node.url], "", NO_THREADS);
  await eventually(() => node.frames.includes("end"));
  assert.deepEqual(typesAt(node), ["paid", "released"]);
});

test("a program that may start no thread loses no event", async (t) => {
  const node = await FakeNode.start(t);
  assert.doesNotMatch(
    await runAndEnd(`emit("paid"); await rove.flush(); emit("released");`, [node.url], "", NO_THREADS),
    /unsent/,
  );
  assert.deepEqual(typesAt(node), ["paid", "released"]);
});

/** The code that starts a worker thread with a client of its own, and waits until that has emitted. */
function workerThat(rest: string, url: string): string {
  const task = `
    const { Client } = await import(${JSON.stringify(new URL("../src/index.js", import.meta.url))});
    const rove = new Client({ nodes: ["${url}"] });
    rove.emit("parcel", "P1", "paid");
    (await import("node:worker_threads")).parentPort.postMessage(0);
    ${rest}`;
  return `
    const worker = new (await import("node:worker_threads")).Worker(new URL("data:text/javascript,${encodeURIComponent(task)}"));
    await new Promise((resolve) => worker.once("message", resolve));`;
}

test("a worker thread that blocks while it is idle loses no event", async (t) => {
  const node = await FakeNode.start(t);
  spool(t);
  const start = workerThat("Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);", node.url);
  assert.equal(await runAndEnd(`${start} worker.unref();`, [node.url]), "");
  assert.deepEqual(typesAt(node), ["paid"]);
});

test("a worker thread with no drainer sends while it blocks", async (t) => {
  const node = await FakeNode.start(t);
  const start = workerThat("Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);", node.url);
  const stopper = await serve(
    t,
    (_, response) => void eventually(() => node.events.length > 0).then(() => response.end()),
  );
  await runAndEnd(`${start} await fetch("${stopper}"); process.exit();`, [node.url]);
  assert.deepEqual(typesAt(node), ["paid"]);
});

for (const [name, rest] of Object.entries({ ends: "", closes: "await rove.close();", exits: "process.exit();" })) {
  test(`a worker thread that ${name} loses no event`, async (t) => {
    const node = await FakeNode.start(t);
    assert.equal(await runAndEnd(workerThat(rest, node.url), [node.url]), "");
    assert.deepEqual(typesAt(node), ["paid"]);
  });
}

test("a worker thread hears of a refusal", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = (event) => (event.dropped ? Result.acked : Result.refused);
  await assert.rejects(runAndEnd(workerThat("await rove.close();", node.url), [node.url]), /nodes refused 1/);
});

test("a program neither loses nor waits for the event of a worker that it has terminated", async (t) => {
  const { url, types } = await slowDrainer(t);
  const work = `${workerThat("await rove.flush();", url)} await worker.terminate(); await new Promise((done) => setTimeout(done, 200));`;
  assert.doesNotMatch(await runAndEnd(work, [url]), /unsent/);
  assert.deepEqual(await types(), ["paid"]);
});

test("a main thread that has not imported the package loses no event of a worker", async (t) => {
  const { url, types } = await slowDrainer(t);
  await runAndEnd("", [url], `${workerThat("await rove.flush();", url)} process.exit();`);
  assert.deepEqual(await types(), ["paid"]);
});

test("a worker's import runs no code in the main thread, and adds nothing to its exit", async (t) => {
  const node = await FakeNode.start(t);
  node.policy = () => undefined;
  const program = `
    const before = process.listenerCount("exit");
    ${workerThat("await rove.flush();", node.url)}
    await worker.terminate();
    process.stdout.write(String(process.listenerCount("exit") - before));`;
  const { stdout, stderr } = await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", program]);
  assert.deepEqual([stdout, stderr], ["0", ""]);
});

test("a program with no URL ends although no drainer comes", { timeout: 60_000 }, async (t) => {
  const directory = spool(t);
  await runAndEnd(`emit("paid");`, []);
  assert.equal(readdirSync(directory).filter((name) => name.endsWith(".ring")).length, 1);
});

test("a worker thread reads the time for its first poll only once its node has answered", async (t) => {
  const server = createServer();
  const library = JSON.stringify(new URL("../src/index.js", import.meta.url));
  const task = `import(${library}).then(({ Client }) => {
    new Client({ nodes: ["${await serve(t, server)}"] }).emit("parcel", "P1", "paid");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
  });`;
  const worker = new Worker(task, { eval: true });
  const [, socket] = (await once(server, "upgrade")) as [unknown, Socket];
  t.after(() => [socket.destroy(), worker.terminate()]);
  const [answeredAt, reader, frames] = [now(), new FrameReader(), [] as Frame[]];
  socket.on("data", (chunk: Buffer) => frames.push(...reader.push(chunk)));
  socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: rove-ring/1\r\n\r\n");
  await eventually(() => frames.length > 1);
  assert.deepEqual([frames[0]!.kind, frames[1]!.kind], [Kind.open, Kind.poll]);
  assert.ok(new Reader(frames[1]!.payload).uint() >= answeredAt);
});
