const atImport = { setTimeout, clearTimeout };

/**
 * Keeps the process alive until it calls `late`, and returns what cancels that, which `late` must call too.
 * A test's fake timer keeps nothing alive and may fire early, so the present one is set only if the import's is fake.
 */
export function holdProcess(ms: number, late: () => void): () => void {
  const cancels: (() => void)[] = [];
  for (const { setTimeout: set, clearTimeout: clear } of [atImport, globalThis]) {
    const timer = set(late, Math.min(ms, 2 ** 31 - 1));
    cancels.push(() => clear(timer));
    if (isReal(timer)) break;
  }
  return () => cancels.forEach((cancel) => cancel());
}

function isReal(timer: unknown): boolean {
  return "_idleTimeout" in Object(timer);
}
