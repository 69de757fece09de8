package rove.client;

import java.util.concurrent.atomic.AtomicLongArray;

/** The keys that were added, with no lock. A key takes the slot of an earlier one at one chance in 65,536, and says so. */
final class RecentKeys {
  private static final int SLOTS = 1 << 16;
  /** The bits of a slot that say that it has had a key, and several. The hash's own are those of the slot's number. */
  private static final long TAKEN = 1;
  private static final long SHARED = 2;

  private final AtomicLongArray hashes = new AtomicLongArray(SLOTS);
  private volatile boolean used;
  private volatile boolean unnamed;

  void add(Key key) {
    long hash = key.wideHash();
    hashes.accumulateAndGet((int) hash & SLOTS - 1, hash, RecentKeys::merge);
    if (!used) used = true;
  }

  private static long merge(long slot, long hash) {
    if (slot == 0) return hash & ~SHARED | TAKEN;
    return holds(slot, hash) ? slot : hash | SHARED | TAKEN;
  }

  private static boolean holds(long slot, long hash) {
    return (slot | SHARED) == (hash | SHARED | TAKEN);
  }

  /** Adds the keys that a reference or a lost token may stand for. */
  void addUnnamed() {
    if (unnamed) return;
    used = true;
    unnamed = true;
  }

  /** It is true of every key that was added, and perhaps of others. */
  boolean has(Key key) {
    if (!used) return false;
    long hash = key.wideHash();
    long slot = hashes.get((int) hash & SLOTS - 1);
    return holds(slot, hash) || unnamed || (slot & SHARED) != 0;
  }

  boolean isEmpty() {
    return !used;
  }
}
