# An `overdue` verdict stayed open although its late answers were stored

**Found by** the checker of recorded runs (ledger-8 and ledger-9). Both cases need an answer that is late, and is stored before its timeout fires.

**Cause.** An adoption built a table of instances whose count was 0, so the compaction took the noted answers for stale. And the open instances of an `until` were tried only if the event at hand was late, though a timely one can complete what a late one began.

**Fix.** The table keeps its count, which also keeps the stamps that a connector's open trigger needs. An instance is also tried if one of the latest 256 stamped events is late for it.

**Test.** `TestAPutOfTheSameRulesChangesNothing` and `TestNoPutPassesALateAnswerOrForgetsIt` failed without it.
