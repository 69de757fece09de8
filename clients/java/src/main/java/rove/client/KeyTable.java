package rove.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers each key's events, in bounded memory. The keys that were least recently used are evicted.
 * One that returns gets a source of a later generation, which its monitor puts after the earlier ones.
 */
final class KeyTable {
  private final Map<Key, Place> places = new LinkedHashMap<>(16, 0.75f, true);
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
    private long usedAt;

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

  /** The cluster keeps a key for at least the given time. */
  Place use(Key key, long now, long retain) {
    Place place = places.get(key);
    // The cluster may have forgotten the key, and would then wait for this source's earlier events.
    if (place == null || now - place.usedAt > retain) {
      if (place != null || places.size() >= limit) evict(place != null ? place : places.values().iterator().next());
      place = new Place(key, source);
      places.put(key, place);
    }
    place.usedAt = now;
    return place;
  }

  /** Whether a key may have had an earlier source. */
  boolean mayResume(Key key) {
    return retired.mayHave(key);
  }

  private void evict(Place place) {
    retired.add(place.key);
    if (place.source.equals(source)) source = process + "#" + ++generation;
    places.remove(place.key); // last, since a full heap must not make it number its events anew
  }
}
