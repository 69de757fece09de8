# Turning existing logs into events

**Problem.** A vector-clock log orders all of a run's events, but our order is scoped to one key. Two events of a key
are often linked only through an event of another key, or of none. Losing such a link makes a false violation, and
adding one hides a race.

**Options**, weighed on paper:

- Keep the log's counts as `seq`. The events of other keys are then gaps, and everything is inconclusive.
- Give every key a placeholder for every event. Exact, but keys times events in size.
- **Chosen: project the clocks.** A vector clock already covers the whole past, so for each host the key's latest event
  at or below the clock's entry is a predecessor, whatever lay between. Entries that others imply are dropped. In the
  Chord log, a clock of seven entries shrinks to an `after` of one. A test compares the order of every pair of events
  with the clocks, on random runs with events left unlogged.

Dropping implied entries is sound only if the clocks are a partial order, so that is checked first. The five ShiViz
sample logs that we tried all pass.

**Not guessing.** The two common layouts put the clock above or below the text. Reading one as the other shifts every
text by one event and raises no error, so the layout is taken only from a log that starts or ends with a clock.
Likewise `1,234` in a CSV file stops the run until the user names the decimal mark.

**What rewriting a CSV sample in 71 ways found.** Two silent misreads: a column of `$35.0` became text with no word,
and a no-break space in an activity gave a type that no rule could match. The first now gets a note and the second a
plain space. Lone carriage returns, total rows and unit rows are refused, with the cause. Event and rule files, 31 ways
each, gave the same verdicts or a message with the line and the cause.

**Speed.** A CSV log of 34,724 events takes 0.15 s, and 5,000 events with clocks 0.15 s. The 262,200 XES events of
BPI 2012 take 3.7 s with `encoding/xml`; we did not try another parser.
