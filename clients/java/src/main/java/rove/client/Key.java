package rove.client;

import java.util.Comparator;

/** Names one monitor: an entity of the rules, and one of its keys. */
public record Key(String entity, String key) {
  static final Comparator<Key> ORDER =
      Comparator.comparing(Key::entity, Texts::compare).thenComparing(Key::key, Texts::compare);

  /** Makes a name empty, which nodes refuse, if it is null or has half a surrogate pair. */
  public Key {
    entity = Texts.asName(entity);
    key = Texts.asName(key);
  }

  /** A hash for this process's own tables. It is wide enough to stand for the key. */
  long wideHash() {
    long hash = entity.hashCode();
    for (int i = 0; i < key.length(); i++) {
      hash = (hash ^ key.charAt(i)) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    return hash;
  }

  // A record's own methods are linked at their first call, which would hold the first event up.
  @Override
  public boolean equals(Object other) {
    return other instanceof Key that && key.equals(that.key) && entity.equals(that.entity);
  }

  @Override
  public int hashCode() {
    return 31 * entity.hashCode() + key.hashCode();
  }
}
