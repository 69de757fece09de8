# Work in portions lost triggers and first arrivals

**Found** by a tester of deadlines. A note released 3,000 triggers, their host was killed after the first portion, and 2,630 were `missing_event`. And once a key had had a fold in portions, a timely answer whose retry overtook it was `overdue`.

**Cause.** The first portion closed the question, and an answer has no sender to repeat it. The flag for portions is never cleared, and it turned earlier tries off.

**Fix.** A portion that leaves events unreleased passes the question on to one of them, with no references. The home asks that like any other, and an earlier release can read it. A repeat finishes what was left undone, and then takes its earlier arrival.

**Cost.** Two small records for each portion.

**Tests.** `TestTheHomeGoesOnWithWhatANoteHasReleased` and `TestAnEarlierTryCountsAfterAFoldInPortions`.
