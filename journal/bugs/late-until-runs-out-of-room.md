# Late answers left `until` verdicts open

**Found by** a tester of incidents. One key had 200 overdue instances of an `until` rule, and each then got its answer. 27 stayed open. With 20 instances, or under `expect`, all were `late`.

**Cause.** An event may go through 4,096 facts for such totals. Each instance was charged for all facts since its trigger, even if the event did not count for it, so the room was gone before the older ones had their turn.

**Fix.** An instance is skipped unless the event counts for it, and is charged only for the facts that its totals look at. The bound stays, since overdue instances do not end and a loaded monitor has no subtotals. The manual now states it.

**Test.** `TestLateAnswersReachEveryUntilInstanceThatAKeyRemembers` had 123 and 88 of 256 without the fix.
