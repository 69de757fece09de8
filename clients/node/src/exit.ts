import { performance } from "node:perf_hooks";

/** How long a process waits for its last events if it has run out of work, and if it was told to exit or has failed. */
const [PATIENT_MS, HURRIED_MS] = [10_000, 2000];

/** Sends what a client still has, and returns by the deadline. No callback or promise runs meanwhile. */
export type Leaver = (deadline: number) => void;

const leavers = new Set<Leaver>();
const hooks = [] as (() => void)[];
let [ranDry, exiting, inHook, waitedMs] = [false, false, false, 0];

// Nothing is done before "exit", since keeping the event loop alive would run the program's own listeners again.
process.once("beforeExit", () => (ranDry = true));
process.once("exit", () => {
  exiting = true;
  for (const leaver of leavers) leave(leaver);
});

function leave(leaver: Leaver): void {
  const began = performance.now();
  leaver(began + (ranDry ? PATIENT_MS : HURRIED_MS) - waitedMs);
  waitedMs += performance.now() - began;
  if (inHook) return; // one that emits at every error would never end
  inHook = true;
  for (const hook of hooks.splice(0)) hook();
  inHook = false;
}

/** Does work of the process's own, which takes nothing from the time that nodes get. It returns how long that took. */
export function uncounted(work: () => void): number {
  const began = performance.now();
  work();
  const took = performance.now() - began;
  waitedMs -= took;
  return took;
}

/** Has a client leave when its process does, which is at once in a listener for "exit". */
export function leaveAtExit(leaver: Leaver): void {
  if (exiting) leave(leaver);
  else leavers.add(leaver);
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
