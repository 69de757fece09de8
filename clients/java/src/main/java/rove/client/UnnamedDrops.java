package rove.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The keys with a drop whose identity no monitor was told. */
final class UnnamedDrops {
  /** So many entities have filters of their own in one report. The rest share that of "", which stands for any. */
  private static final int OWN_FILTERS = 8;

  /** Keeps a later generation from skipping a dropped event. It never ends, since a monitor may live for any time. */
  private final DropFilter all = new DropFilter();
  private Map<String, DropFilter> unreported = new HashMap<>();

  void add(Key key) {
    DropFilter.Mark mark = DropFilter.Mark.of(key);
    boolean own = unreported.size() < OWN_FILTERS || unreported.containsKey(key.entity());
    unreported.computeIfAbsent(own ? key.entity() : "", entity -> new DropFilter()).add(mark);
    all.add(mark);
  }

  boolean has(Key key) {
    return all.has(DropFilter.Mark.of(key));
  }

  /** The keys that were added since the last call, by entity. */
  Map<String, DropFilter> take() {
    Map<String, DropFilter> taken = unreported;
    unreported = new HashMap<>();
    return taken;
  }

  static List<byte[]> encode(Map<String, DropFilter> filters) {
    List<byte[]> payloads = new ArrayList<>();
    filters.forEach((entity, filter) -> {
      for (byte[] piece : filter.encode()) payloads.add(new Encoder().text(entity).raw(piece).bytes());
    });
    return payloads;
  }
}
