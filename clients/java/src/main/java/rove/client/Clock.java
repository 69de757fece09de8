package rove.client;

import java.util.List;

/** What a key's next event follows. The hint is the node to which its latest event was sent, or 0. */
record Clock(Key key, List<Entry> latest, long hint) {
  Clock with(List<Entry> entries) {
    return entries == latest ? this : new Clock(key, entries, hint);
  }

  Clock join(List<Entry> entries) {
    return with(Entry.join(latest, entries));
  }

  /** This very clock, unless the later one brings news. Its hint is then taken to be the fresher. */
  Clock join(Clock later) {
    List<Entry> joined = Entry.join(latest, later.latest);
    return joined == latest ? this : new Clock(key, joined, later.hint != 0 ? later.hint : hint);
  }

  /** The clock with an unknown part added to its past. */
  Clock unsure() {
    return join(List.of(Entry.LOST));
  }
}
