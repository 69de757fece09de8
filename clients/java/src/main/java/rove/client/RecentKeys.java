package rove.client;

import java.util.concurrent.atomic.AtomicLongArray;

/** Some keys that were added lately, with no lock. A key takes the slot of an earlier one, at one chance in 65,536. */
final class RecentKeys {
  private static final int SLOTS = 1 << 16;

  private final AtomicLongArray hashes = new AtomicLongArray(SLOTS);
  private volatile boolean used;

  void add(Key key) {
    long hash = key.wideHash();
    hashes.lazySet((int) hash & SLOTS - 1, hash);
    if (!used) used = true;
  }

  boolean has(Key key) {
    long hash = key.wideHash();
    return used && hashes.get((int) hash & SLOTS - 1) == hash;
  }

  boolean isEmpty() {
    return !used;
  }
}
