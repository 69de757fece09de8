package rove.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The keys with a drop whose identity no monitor was told. */
final class UnnamedDrops {
  /** So many entities have filters of their own in one report. The rest share that of "", which stands for any. */
  private static final int OWN_FILTERS = 8;

  /** Keeps a later generation from skipping a dropped event. It never ends, since a monitor may live for any time. */
  private final DropFilter all = new DropFilter();
  private final Map<String, DropFilter> unreported = new HashMap<>();

  void add(Key key) {
    DropFilter.Mark mark = DropFilter.Mark.of(key);
    boolean own = unreported.size() < OWN_FILTERS || unreported.containsKey(key.entity());
    unreported.computeIfAbsent(own ? key.entity() : "", entity -> new DropFilter()).add(mark);
    all.add(mark);
  }

  boolean has(Key key) {
    return all.has(DropFilter.Mark.of(key));
  }

  /** Those of the keys that are not reported. */
  Set<String> entities() {
    return unreported.keySet();
  }

  /** Gives the payloads of records with all keys that were added since the last call. */
  void report(Consumer<byte[]> store) {
    unreported.forEach((entity, filter) -> {
      for (byte[] piece : filter.encode()) store.accept(new Encoder().text(entity).raw(piece).bytes());
    });
    unreported.clear();
  }
}
