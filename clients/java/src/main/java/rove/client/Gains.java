package rove.client;

import java.util.HashMap;
import java.util.Map;

/** A join of many tokens, in which each costs only its own size. For that, any token's references go to all keys. */
final class Gains {
  private final Map<Key, Clock> clocks = new HashMap<>();
  private final Notes notes;
  private Token rest = Token.EMPTY;

  Gains(Notes notes) {
    this.notes = notes;
  }

  void add(Token token) {
    rest = notes.shed(rest.join(token.rest()));
    for (Clock clock : token.clocks().values()) {
      if (clocks.size() < Flow.MAX_KEYS || clocks.containsKey(clock.key())) {
        clocks.merge(clock.key(), clock.with(Entry.beyond(clock.latest(), token.refs())), Clock::join);
      } else {
        rest = rest.join(Token.LOST);
      }
    }
  }

  Clock clock(Key key) {
    Clock listed = clocks.get(key);
    return listed == null ? rest.clock(key) : rest.clock(key).join(listed);
  }

  Token token() {
    return clocks.isEmpty() ? rest : Token.of(clocks.values()).join(rest);
  }
}
