# A timeout had passed before its trigger was acknowledged

Found by a tester of the engine (engine-15).

**How it showed.** A trigger shared a body with a search of 7 s. Its cause came 0.5 s after the acknowledgement, with a timeout of 3 s, and it got `missing_event`.

**Cause.** Deadlines counted from the start of the fold.

**Fix.** A fold in the background that has taken 200 ms or more moves the deadlines that it set, so that they count from its end (`Monitor.Postpone`). That holds for `within` too.
The state is compacted with the new times, which needs no new kind of record, and survives a change of leader.

**Cost.** Such a commit carries the whole state, without its pieces.

**Test.** `TestADeadlineCountsFromTheEndOfALongSearch` found the key `inconclusive` right after the acknowledgement without the fix.

**Rerun.** `satisfied`, after a search of 10.2 s.
