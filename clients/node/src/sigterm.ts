import { isMainThread } from "node:worker_threads";

/**
 * Runs `last` at a SIGTERM that has no listener, and then lets the signal end the process. Its own listener is there
 * only while no other is, since libraries count them to learn whether ending the process falls to them.
 */
export function beforeSigterm(last: () => void): void {
  if (!isMainThread || process.pid === 1) return; // which the signal would not end
  let ended = false;
  const end = (): void => {
    ended = true;
    process.off("SIGTERM", end); // so that a second signal need not wait
    try {
      last();
    } finally {
      process.kill(process.pid, "SIGTERM");
    }
  };
  const keepAlone = (): void => {
    const count = process.listenerCount("SIGTERM");
    if (count > 1) process.off("SIGTERM", end);
    else if (count === 0 && !ended) process.on("SIGTERM", end);
  };
  process.on("newListener", (name) => name === "SIGTERM" && void Promise.resolve().then(keepAlone));
  process.on("removeListener", (name) => name === "SIGTERM" && keepAlone());
  keepAlone();
}
