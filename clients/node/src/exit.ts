import { performance } from "node:perf_hooks";

/** How long a process waits for events that no drainer reads, if it has run out of work, and if it was told to exit or has failed. */
const [PATIENT_MS, HURRIED_MS] = [10_000, 2000];

export interface Leaver {
  /** Sees to what a client still has, and returns by the deadline whether it could. No callback or promise runs meanwhile. */
  leave(deadline: number): boolean;
  /** The same with the event loop, for a process that may start no thread. */
  flush(timeoutMs: number): Promise<void>;
}

const { permission } = process as { permission?: { has(scope: string): boolean } };
export const HAS_NO_THREADS = permission?.has("worker") === false;

const leavers = new Set<Leaver>();
const hooks = [] as (() => void)[];
let [ranDry, exiting, inHook, gaveUp] = [false, false, false, false];
let [hasLeft, unflushed, dialledMs] = [false, false, 0];

// Nothing is done before "exit" if that can be helped, since keeping the event loop alive runs the program's own listeners again.
process.once("beforeExit", () => (ranDry = true));
if (HAS_NO_THREADS) {
  let leftMs = PATIENT_MS;
  process.on("beforeExit", async () => {
    await Promise.resolve(); // the program's own listeners may emit
    if (!unflushed || leftMs <= 0) return;
    unflushed = false;
    const began = performance.now();
    await Promise.allSettled([...leavers].map((leaver) => leaver.flush(leftMs)));
    leftMs -= performance.now() - began;
  });
}

// The first listener is for a program whose own ends the process on the spot. The last sends what those have emitted.
process.once("exit", () => leaveAll(false));
const LAST = Symbol.for("rove: leaves last"); // or else two copies of this module would overtake each other for ever
process.on("exit", Object.assign(leaveLast, { [LAST]: true }));
process.on("newListener", (name, listener) => {
  if (name !== "exit" || LAST in listener) return;
  void Promise.resolve().then(() => process.off("exit", leaveLast).on("exit", leaveLast));
});

function leaveLast(): void {
  leaveAll(true);
}

function leaveAll(lastChance: boolean): void {
  [exiting, hasLeft] = [true, lastChance];
  for (const leaver of Array.from(leavers)) if (leavers.delete(leaver)) leave(leaver);
}

/** Only a wait in vain uses it up. */
function patienceMs(): number {
  return gaveUp ? 0 : ranDry ? PATIENT_MS - dialledMs : HURRIED_MS;
}

/** Takes how long the last dial went unanswered, or 0 as the next begins. A dial keeps a process alive that has run out of work. */
export function noteDial(ms: number): void {
  if (!exiting) dialledMs = ms;
}

export function pause(ms: number): void {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
}

function leave(leaver: Leaver): void {
  if (!leaver.leave(performance.now() + patienceMs())) gaveUp = true;
  if (inHook) return; // one that emits at every error would never end
  inHook = true;
  for (const hook of hooks.splice(0)) hook();
  inHook = false;
}

/** Has a client leave when its process does, which is at once if the last chance for that has passed. */
export function leaveAtExit(leaver: Leaver, emitted = false): void {
  if (hasLeft) return leave(leaver);
  leavers.add(leaver);
  unflushed ||= emitted;
}

export function skipAtExit(leaver: Leaver): void {
  leavers.delete(leaver);
}

/** Runs a hook after the client's own step, so that it can neither throw into the client nor see it half changed. */
export function deferred<T>(hook: (value: T) => void): (value: T) => void {
  return (value) => (exiting ? hooks.push(() => hook(value)) : queueMicrotask(() => hook(value)));
}

export function warn(code: string, message: string): void {
  if (exiting) console.error(`(node:${process.pid}) [${code}] RoveWarning: ${message}`);
  else process.emitWarning(message, { type: "RoveWarning", code });
}
