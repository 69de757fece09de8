# A date in a list that the rule builds was taken for its midnight

**Found by** a tester of [the fix for bare dates](rules-read-hours-from-dates.md), in `rove check` and on a cluster.

**How it showed.** `timestamp(y.due) in [timestamp(x.time), timestamp(x.time) + duration("24h")]` was surely false if x had a bare date. A `forbid` passed on 20 of 20 keys.
Looking for the same mistake, we found that `[x.time].all(t, timestamp(t).getHours() < y.limit)` read the hour 0.

**Cause.** A part of a condition that reads one event is computed once, as a projection. Its result stayed a date only if it was one itself. A list or map forgot which of its items were dates.

**Fix.** A projection's result keeps all the dates within it, at any depth.

**A wrong guess.** The tester also reported that `fee == (a - b).getHours() / 24 * 100` had become `rule_error`. We made a product of whole days exact, and the case did not change.
Division is exact in rules, so that fee does depend on the hours, and `rule_error` is right. `int((a - b).getHours() / 24) * 100` counts whole days, and is decided. The change was taken out.

**Cost.** The tester measured 5 to 9 times the CPU for comparisons of bare dates, from the first fix: 15 s against 1.7 s for a `forbid` on one key of 2,000 events.

**Test.** `TestSubtractingTwoDatesPassesNoLateStep` has both lists, and both failed without the fix.
