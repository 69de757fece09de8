# Turning existing logs into events

The guesses and the XML reader described here have since been replaced: see [guessing-in-logs.md](guessing-in-logs.md).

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

**Speed.** XES was the worst gap: a tenth of the rate of `rove check`, which it feeds. The time was in `encoding/xml`.
For clocks it was in the regular expression, and in comparing every pair of an event's new predecessors.

Another XML library was weighed on paper, and left: the standard one's errors name the line and the cause. Instead, plain
tags and plain pairs of lines are cut directly, and everything else still goes to the library. A fuzz test and a random
test hold the two ways equal. Text between XES tags, which has no meaning there, is no longer checked.

The output is the same bytes. The first row is three alternating runs on one core, and the others one run each, on a busy machine:

| log | events | seconds before | now |
|---|---|---|---|
| XES, BPI 2012, gzipped | 262,200 | 2.4, 2.6, 4.3 | 0.64, 0.67, 0.78 |
| XES, small | 8,577 | 0.17 | 0.08 |
| CSV, not changed | 34,724; 1,041,720 | 0.14; 3.9 | 0.10; 3.5 |
| clocks of 10 hosts | 10,000; 100,000 | 0.31; 2.9 | 0.17; 1.5 |
| clocks of 100 hosts | 10,000 | 4.0 | 1.5 |
| clocks of 1,000 hosts | 10,000 | 11.7 | 4.2 |

What is left for many hosts is mostly lookups in the clocks, which are maps.
