# A node panicked when a long search started again after a change of the rules

**Found by** a tester of the engine (engine-6).

**Cause.** A version that has not been asked for in ten minutes is dropped when another is compiled. A search does not ask, so a queued one could start with no rules.

**Fix.** A queued fold whose rules are being compiled again waits for them, like any other fold. Running searches now ask for their version at each tick, which also keeps it compiled.

**Test.** `TestAQueuedFoldWaitsForRulesThatWereForgotten` panicked with a nil pointer without the fix.

**Rerun.** No node ended, in a run of 618 s.
