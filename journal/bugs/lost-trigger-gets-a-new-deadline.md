# The repeat of a lost trigger got a whole new deadline

**Found** by a tester who checked recorded runs against the promises. After both holders lost their disks, or after a restore, triggers were sent again and then answered 5 or 6 s late. All were `satisfied`, on marked keys.

**Cause.** A monitor that has lost a trigger takes its repeat for a new event.

**Fix.** A header outlives its state, and says whether instances were open and when the first was due. For `--retain` after the loss, no trigger gets a later deadline than that, and one that comes after it is `overdue` at once. After a restore or a recover nothing is known of the lost deadlines, so that holds for every trigger of a marked key. Triggers of the client libraries are spared, since a library repeats nothing that was acknowledged.

**Cost.** For that time, a new trigger that is posted to such a key is `overdue` too. No node can tell it from a repeat: the two are the same bytes, and the disks that knew the difference are gone. An event's `time` would tell, but it is optional and no verdict of a cluster depends on a wall clock. It needs format 5.

**Tests.** `TestATriggerThatIsRepeatedAfterItsStateWasLostGetsNoNewDeadline` and `TestATriggerThatIsRepeatedAfterARestoreGetsNoNewDeadline`.
