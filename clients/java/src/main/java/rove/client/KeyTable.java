package rove.client;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers each key's events, in bounded memory. Only keys with nothing unanswered are evicted, least recently used
 * first. One that returns gets a source of a later generation, which its monitor puts after the earlier ones.
 */
final class KeyTable {
  private final Map<Key, Place> held = new HashMap<>();
  private final Map<Key, Place> idle = new LinkedHashMap<>();
  private final RetiredKeys retired = new RetiredKeys();
  private final String process;
  private final int limit;
  private long generation;
  private String source;

  /** This process's place in one key's order. */
  static final class Place {
    final Key key;
    final String source;
    long seq;
    /** The other sources' entries that the latest event followed. */
    List<Entry> followed = List.of();
    private int holds;
    private long idleAt;

    Place(Key key, String source) {
      this.key = key;
      this.source = source;
    }
  }

  KeyTable(String process, int limit) {
    this.process = process;
    this.limit = limit;
    source = process + "#0";
  }

  /** Keeps a key until it is released as often. The cluster keeps it for at least the given time. */
  Place hold(Key key, long now, long retain) {
    Place place = held.get(key);
    if (place == null) {
      place = idle.get(key);
      // The cluster may have forgotten the key, and would then wait for this source's earlier events.
      boolean stale = place != null && now - place.idleAt > retain;
      if (stale) retire(place);
      if (stale || place == null) place = new Place(key, source);
      held.put(key, place);
      idle.remove(key); // last, since a place that a full heap took from both maps would number its events anew
    }
    place.holds++;
    return place;
  }

  /** Whether a key may have had an earlier source. */
  boolean mayResume(Key key) {
    return retired.mayHave(key);
  }

  void release(Place place, long now) {
    if (--place.holds > 0) return;
    place.idleAt = now;
    idle.put(place.key, place);
    held.remove(place.key);
    if (idle.size() <= limit) return;
    Place oldest = idle.values().iterator().next();
    retire(oldest);
    idle.remove(oldest.key);
  }

  private void retire(Place place) {
    retired.add(place.key);
    if (place.source.equals(source)) source = process + "#" + ++generation;
  }
}
