import { performance } from "node:perf_hooks";

/** A client, as the end of its process sees it. */
export interface Leaver {
  /** Keeps the process alive until the events are acknowledged, or for a limited time. It never rejects. */
  flush(): Promise<void>;
  warn(cause: string): void;
}

/** It is taken now, since a test's fake timers replace it. */
const utilization = performance.eventLoopUtilization.bind(performance);

/** The clients that have emitted since their last flush at exit. */
const unflushed = new Set<Leaver>();
/** The event loop has run dry, and has not turned since. No `beforeExit` may follow what is emitted now. */
let dry = false;
/** It has run dry again only because of a flush, and no listener is new. One more flush might do that for ever. */
let echo = false;
/** The program's own listeners have revived it since it last ran dry. */
let revived = false;
/** What kept the loop alive before those listeners ran. */
let workBefore = 0;
/** The loop's idle time when a flush at exit last ended. */
let flushedAt: number | undefined;
/** The names and texts of the listeners so far. A program has only so many, although it may make closures for ever. */
const listened = new Set<string>();
/** The listeners that the last round left. Any other was added by later work. */
let leftListening: unknown[] = [];
/** How many more rounds such a listener makes new. Mere ticks may have added it, and could do that for ever. */
let spareRounds = 16;

process.prependListener("beforeExit", function onDry() {
  process.off("beforeExit", onDry).prependListener("beforeExit", onDry); // the program may have prepended one since
  const fresh = noteListeners();
  [dry, echo, revived] = [true, !revived && !fresh && idleMs() === flushedAt, fresh && hasEarlyWork()];
  setImmediate(() => (dry = false)).unref();
  flushAll();
  afterListeners(flushOrWarn);
  afterListeners(() => (leftListening = process.listeners("beforeExit")));
});

/** Notes this round's listeners, and tells whether one is new. */
function noteListeners(): boolean {
  const [known, listeners] = [listened.size, process.listeners("beforeExit")];
  for (const listener of listeners) listened.add(`${listener.name} ${String(listener)}`);
  if (listened.size > known) return true;
  return listeners.some((listener) => !leftListening.includes(listener)) && spareRounds-- > 0;
}

/** Whether a listener that ran ahead of the client's has begun work. A dry loop has none of these kinds. */
function hasEarlyWork(): boolean {
  return process.getActiveResourcesInfo().some((name) => /^(Immediate|Timeout)$|Req/.test(name));
}

/** How long the event loop has waited with nothing to run. */
export function idleMs(): number {
  return utilization().idle;
}

/** Whether the running code is a listener for a `beforeExit` that only a flush has caused. */
export function isEcho(): boolean {
  return dry && echo;
}

/** Counts what keeps the loop alive, but for writes, which may be a client's own. */
function pendingWork(): number {
  return process.getActiveResourcesInfo().filter((name) => !name.includes("Write")).length;
}

function flushAll(): void {
  for (const client of unflushed) void client.flush().then(() => (flushedAt = idleMs()));
  unflushed.clear();
  workBefore = pendingWork();
}

/** Sees to what the program's listeners have emitted. */
function flushOrWarn(): void {
  revived ||= pendingWork() > workBefore;
  if (revived || !echo) return flushAll();
  for (const client of unflushed) client.warn("a listener for beforeExit has emitted again; add it with process.once");
  unflushed.clear();
}

/** Runs `work` once the program's listeners and their microtasks have run. */
function afterListeners(work: () => void): void {
  queueMicrotask(() => process.nextTick(work));
}

/** Has a client that has just emitted flush before its process ends. */
export function flushAtExit(client: Leaver): void {
  if (unflushed.has(client)) return;
  unflushed.add(client);
  if (dry) afterListeners(flushOrWarn);
}

export function skipAtExit(client: Leaver): void {
  unflushed.delete(client);
}
