package rove.client;

import java.io.File;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Says when to search for the rings of dead neighbours, and which to deliver next. The ledger's monitor guards it. */
final class Orphans {
  private static final int MAX_ADOPTIONS = 16;
  /** Between a failed adoption and the next search. */
  private static final long MIN_REST = 1000;
  private static final long MAX_REST = 60_000;

  long searchAt = Time.NEVER;
  boolean searching;

  private final Set<String> waiting = new LinkedHashSet<>();
  private long rest = MIN_REST;
  /** It falls to one at a failure, since many lines on a slow link are all too slow. */
  private int most = MAX_ADOPTIONS;

  void searchNow() {
    searchAt = Time.now();
  }

  boolean hasWork() {
    return searching || Time.now() >= searchAt || !waiting.isEmpty();
  }

  void add(List<String> stems) {
    waiting.addAll(stems);
  }

  /** Those to add to the ones whose lines are open. */
  List<Orphan> next(Collection<String> taken) {
    taken.forEach(waiting::remove);
    List<String> stems = waiting.stream().limit(Math.max(most - taken.size(), 0)).toList();
    stems.forEach(waiting::remove);
    return stems.stream().map(Orphan::new).toList();
  }

  /** Follows the end of a ring's line, and tries again later unless the ring has gone. */
  void ended(Orphan orphan, long now) {
    if (!new File(orphan.stem + ".ring").exists()) {
      rest = MIN_REST;
      most = Math.min(most + 1, MAX_ADOPTIONS);
      return;
    }
    most = 1;
    if (searchAt == Time.NEVER) {
      searchAt = now + rest;
      rest = Math.min(2 * rest, MAX_REST);
    }
  }
}
