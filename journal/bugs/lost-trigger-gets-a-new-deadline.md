# The repeat of a lost trigger got a whole new deadline

**Found** by a tester who checked recorded runs against the promises. After both holders lost their disks, or after a restore, triggers were sent again and then answered 5 or 6 s late. All were `satisfied`, on marked keys.

**Cause.** A monitor that has lost a trigger takes its repeat for a new event.

**Fix.** A header outlives its state, and says whether instances were open and when the first was due. For `--retain` after the loss, no trigger gets a later deadline than that, and one that comes after it is `overdue` at once. Triggers of the client libraries are spared, since a library repeats nothing that was acknowledged.

**Cost.** For that time, a new trigger that is posted to such a key is `overdue` too. No node can tell it from a repeat: the two are the same bytes, and the disks that knew the difference are gone. An event's `time` would tell, but it is optional and no verdict of a cluster depends on a wall clock. It needs format 5. That cost was [a bug of its own](new-triggers-overdue-after-a-lost-state.md), and the header now does tell them apart.

**What failed.** After a restore or a recover, no header says what was lost. At first every posted trigger of a marked key was then `overdue` for `--retain`. That stopped the late answers, but all new keys are marked, so the audit found 92 timely answers of new triggers `overdue`. It was undone. A cluster that has lost a trigger and one that never had it have the same disks and get the same bytes, so no rule can be right for both. Such an answer still passes, on a marked key.

[A second attempt](../limits-of-any-such-system.md#passes-on-keys-that-may-have-lost-something) made every pass on such a key `inconclusive`, and was undone too. Events that are replayed keep their own times, and are judged right (`TestEventsThatAreReplayedAfterARestoreAreJudgedByTheirOwnTimes`).

A third attempt was narrower. On a key that may have lost events, an answer within 100 ms of its trigger gave `state_lost`, since a repeat tends to bring both at once. On three real nodes after a restore, none of the 50 late answers then passed.
But all 50 passed again when the answers were repeated half a second after their triggers. And 50 new keys whose timely answers came in their triggers' request all lost their `satisfied`. It was undone.

**Tests.** `TestATriggerThatIsRepeatedAfterItsStateWasLostGetsNoNewDeadline`, and `TestATriggerThatIsRepeatedAfterARestoreGetsNoNewDeadline`, which is expected to fail.

**After a put for existing keys.** A tester of the core lost both holders of 50 keys, and then shortened `within` from an hour to 6 s. Answers that came 15 s after the triggers passed on all 50, as at `4e200e32`.
The bound was the old deadline, which an adoption did not move. A first fix ended the bound at any new timed rule, and the next tester showed that a shadow rule then made a live one `overdue`.
A second took off each shortening of a live rule. A third tester undid a lengthening, which made timely answers `overdue`, and shortened a rule while it was a shadow, which passed late ones.
Now each adoption keeps two things true: no live rule's lost deadline is before the bound, and no lost trigger came before the bound less the longest `within`. `TestALostTriggersDeadlineFollowsSeveralPuts` has those cases.
At first only live rules counted as the longest. But the bound begins as the earliest deadline of any rule, so a fourth tester ended a trial and got twice the time (`TestALostTriggerGetsNoMoreTimeWhenItsRulesTrialEnds`). Counting all rules costs one case that had passed, the end of a long trial, which is now among the expected failures.
That tester also revived a deadline that had run out, by lengthening `within`. So the bound never moves later, and a lengthening that is undone went back among the expected failures too.
All rules still share one bound. So adding, changing or removing one can make a repeat `overdue`, or a new trigger if over 64 instances were lost (`TestALostTriggerKeepsItsTimeAsOtherRulesChange` is expected to fail). That is new, and we keep it because a late pass is worse. A bound for each rule would need room in the header. A shadow rule's own verdict can still pass late on such a marked key.
`TestAPutForExistingKeysMovesTheDeadlineOfALostTrigger` failed without it, and the tester's script holds.
