# Some spellings of a time let a late answer pass

**Found by.** A tester who followed public reports and tried everyday files. A tester of the edges found the bare dates.

**How it showed.** An answer that was a day late was satisfied if its Unix time was in quotes, as protobuf's JSON has it. A rule test refused Unix time. A bare date in an event's `time` passed as its midnight, and a CSV date beside an empty time of day as no time. Kibana's times were refused for their `@`.

**Cause.** Each reader knew only some spellings, and an answer with no time always counts.

**Fix.** A count in quotes is read if it gives a year from 1990 to 2099. A bare date is its whole day, wherever it stands. A date and its time may be joined by `@`, `_` or a dash.

**Cost.** An answer with a bare date must now be in time at any hour. Until a cluster's nodes are all upgraded, older ones refuse a replayed count in quotes.

**Other ways.** Reading any quoted digits would put `20260202` in 1970, a second before the next day, and lose the note about it.

**Test.** `TestNoSpellingOfATimeLetsALateAnswerPass` (internal/cli), and `TestADateBesideAnEmptyTimeIsItsDay` and `TestADateAndItsTimeMayBeJoinedInManyWays` (internal/tools/replay).
