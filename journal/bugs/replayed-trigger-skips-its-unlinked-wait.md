# A replayed trigger skipped its `unlinked` wait

**Found by** a tester of the core's judgements (doubt-10). Under `unlinked: {wait: 20s}`, replayed triggers were `violated` after the pending timeout of 4 s.

**Cause.** A trigger with its own time waits only for the rest of its log, since `within` is measured there. That case came before the one for `unlinked`, whose wait is not measured in the log.

**Fix.** Such a trigger takes the longer of the two waits. Its instance keeps no time of its own, so a put that lengthens the wait moves its deadline too.

**Test.** `TestAReplayedTriggerTakesItsUnlinkedWait` failed without it.
