package rove.client;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A causal past, which never changes. A key that it does not list follows the references, and in a lossy token
 * also events that were forgotten.
 */
record Token(Map<Key, Clock> clocks, boolean lossy, List<Entry> refs) {
  static final Token EMPTY = new Token(Map.of(), false, List.of());
  /** Makes whatever follows it unsure. */
  static final Token LOST = new Token(Map.of(), true, List.of());

  static Token of(Clock clock) {
    return clock.latest().isEmpty() ? EMPTY : new Token(Map.of(clock.key(), clock), false, List.of());
  }

  static Token of(Collection<Clock> clocks) {
    return EMPTY.with(clocks);
  }

  /** The token that adds a reference to every key. */
  static Token refer(Entry reference) {
    return refer(List.of(reference));
  }

  static Token refer(List<Entry> references) {
    return new Token(Map.of(), false, references);
  }

  /** Joins in halves, so that many small tokens don't take quadratic time. */
  static Token joinAll(List<Token> tokens) {
    int count = tokens.size();
    if (count < 2) return count == 0 ? EMPTY : tokens.get(0);
    return joinAll(tokens.subList(0, count / 2)).join(joinAll(tokens.subList(count / 2, count)));
  }

  /** The token with these clocks in place of its own for their keys. */
  Token with(Collection<Clock> replacements) {
    Map<Key, Clock> all = new HashMap<>(clocks);
    for (Clock clock : replacements) {
      if (!clock.latest().isEmpty()) all.put(clock.key(), clock);
    }
    return new Token(all, lossy, refs);
  }

  boolean isEmpty() {
    return clocks.isEmpty() && !lossy && refs.isEmpty();
  }

  /** What the token says of the keys that it does not list. */
  Token rest() {
    return new Token(Map.of(), lossy, refs);
  }

  Clock clock(Key key) {
    Clock listed = clocks.get(key);
    if (listed != null) return listed;
    Clock unlisted = new Clock(key, refs, 0);
    return lossy ? unlisted.unsure() : unlisted;
  }

  Token join(Token later) {
    if (later.isEmpty()) return this;
    if (isEmpty()) return later;
    Map<Key, Clock> joined = clocksBeside(later);
    joined.replaceAll((key, clock) -> clock.join(later.clock(key)));
    return new Token(joined, lossy || later.lossy, Entry.join(refs, later.refs));
  }

  /** This token's clock for every key that either lists. */
  private Map<Key, Clock> clocksBeside(Token other) {
    Map<Key, Clock> all = new HashMap<>(clocks);
    for (Clock theirs : other.clocks.values()) {
      all.computeIfAbsent(theirs.key(), key -> new Clock(key, clock(key).latest(), theirs.hint()));
    }
    return all;
  }

  /** The token with each list of entries changed, which must stay sorted. */
  Token map(UnaryOperator<List<Entry>> change) {
    return new Token(Map.of(), lossy, change.apply(refs))
        .with(clocks.values().stream().map(clock -> clock.with(change.apply(clock.latest()))).toList());
  }

  Token without(Predicate<Entry> unwanted) {
    return map(entries -> Entry.without(entries, unwanted));
  }

  /**
   * What a holder of an earlier token of the same flow needs in order to follow this one. That includes every unread
   * reference, since the flow may have heard more from its call meanwhile.
   */
  Token since(Token earlier) {
    if (lossy && !earlier.lossy || earlier.isEmpty()) return this;
    List<Entry> newRefs = news(refs, earlier.refs);
    return refer(newRefs).with(clocksBeside(earlier).values().stream()
        .map(clock -> clock.with(news(clock.latest(), earlier.clock(clock.key()).latest())))
        .filter(clock -> !clock.latest().equals(newRefs)).toList());
  }

  /** Like {@link #since}, but it never repeats the other token's events, even if only this one is lossy. */
  Token beyond(Token other) {
    Token news = new Token(clocks, false, refs).since(other);
    return new Token(news.clocks, lossy && !other.lossy, news.refs);
  }

  private static List<Entry> news(List<Entry> entries, List<Entry> known) {
    return Entry.without(entries, entry -> entry.seq() <= entry.seqIn(known) && !entry.isUnread());
  }

  /** Whether it has every entry of another token. */
  boolean covers(Token other) {
    return Entry.beyond(other.refs, refs).isEmpty() && other.clocks.values().stream()
        .allMatch(theirs -> Entry.beyond(theirs.latest(), clock(theirs.key()).latest()).isEmpty());
  }

  String text() {
    return TokenWriter.fit(this, Integer.MAX_VALUE, null).text();
  }
}
