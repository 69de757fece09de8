package rove.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The clocks of keys, in bounded memory. Those that find no room are known only as having had one. */
final class History {
  /** It can name so many of the keys that changed last, and one more. */
  static final int MAX_NAMED = 16;

  private final Map<Key, Change> changes = new HashMap<>();
  private final Deque<Change> latest = new ArrayDeque<>();
  private DropFilter others;

  private record Change(Clock clock, long at) {}

  /** The times must rise. */
  void add(Clock clock, long at) {
    Change change = new Change(join(clock, 0), at);
    if (changes.size() < Flow.MAX_KEYS || changes.containsKey(clock.key())) {
      changes.put(clock.key(), change);
    } else {
      if (others == null) others = new DropFilter();
      others.add(DropFilter.Mark.of(clock.key()));
    }
    latest.removeIf(earlier -> earlier.clock.key().equals(clock.key()));
    if (latest.size() > MAX_NAMED) latest.remove();
    latest.add(change);
  }

  boolean changedSince(long time) {
    return !latest.isEmpty() && latest.getLast().at > time;
  }

  List<Key> latestSince(long time) {
    return latest.stream().filter(change -> change.at > time).map(change -> change.clock.key()).toList();
  }

  /** A clock that also follows what its key has had, if that has changed since a time. */
  Clock join(Clock clock, long time) {
    if (!changedSince(time)) return clock;
    Change change = changes.get(clock.key());
    if (change != null) return change.at > time ? clock.join(change.clock) : clock;
    return others != null && others.has(DropFilter.Mark.of(clock.key())) ? clock.unsure() : clock;
  }

  /** Makes a clock unsure if there is news for it. To follow that might invent an edge, and to ignore it lose one. */
  Clock doubt(Clock clock, long time) {
    return join(clock, time) == clock ? clock : clock.unsure();
  }

  Token token() {
    return (others == null ? Token.EMPTY : Token.LOST).with(changes.values().stream().map(Change::clock).toList());
  }
}
