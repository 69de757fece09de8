/** A client, as the end of its process sees it. */
export interface Leaver {
  /** Keeps the process alive until the events are acknowledged, or for a limited time. It never rejects. */
  flush(): Promise<void>;
  warn(cause: string): void;
}

/** The clients that have emitted since their last flush at exit. */
const unflushed = new Set<Leaver>();
const warned = new WeakSet<Leaver>();
/** The event loop has run dry, and has not turned since. No `beforeExit` follows what is emitted now. */
let dry = false;
/** It has run dry again only because a flush had revived it. One more flush might do that for ever. */
let echo = false;
/** The loop's idle time when such a flush last ended. */
let flushedAt: number | undefined;

process.prependListener("beforeExit", () => {
  [dry, echo] = [true, idleMs() === flushedAt];
  setImmediate(() => (dry = false)).unref();
  flushAll();
});

/** How long the event loop has waited with nothing to run. */
export function idleMs(): number {
  return performance.eventLoopUtilization().idle;
}

/** Whether the running code is a listener for a `beforeExit` that only a flush has caused. */
export function isEcho(): boolean {
  return dry && echo;
}

function flushAll(): void {
  for (const client of unflushed) void client.flush().then(() => (flushedAt = idleMs()));
  unflushed.clear();
}

/** Has a client that has just emitted flush before its process ends. */
export function flushAtExit(client: Leaver): void {
  if (unflushed.has(client)) return;
  if (!isEcho()) {
    unflushed.add(client);
    if (dry) queueMicrotask(flushAll);
  } else if (!warned.has(client)) {
    warned.add(client);
    queueMicrotask(() => client.warn("a listener for beforeExit has emitted again; add it with process.once"));
  }
}

export function skipAtExit(client: Leaver): void {
  unflushed.delete(client);
}
