const atImport = { setTimeout, clearTimeout };

/**
 * Keeps the process alive until it calls `late`, and returns what cancels that, which `late` must call too.
 * A test's fake timer keeps nothing alive, and may be in place at the import or now, so it sets one of each time.
 */
export function holdProcess(ms: number, late: () => void): () => void {
  const cancels = [atImport, globalThis].map(({ setTimeout: set, clearTimeout: clear }) => {
    const timer = set(late, Math.min(ms, 2 ** 31 - 1));
    return () => clear(timer);
  });
  return () => cancels.forEach((cancel) => cancel());
}
