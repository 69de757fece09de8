# A restore overlooked monitors that were written after the voters had stopped

**Found** by a tester of the operator's tools, on nine nodes whose voters stopped 8 s before the others. Keys that already had another mark were falsely `violated` after a restore, 36 of 36.
If `rove recover --stop-marking` was run at once, 123 keys that had lost an event got no mark at all.

**Cause.** Cluster time goes back to the voters', so these monitors seemed to be from after the reset. The home then went by a missing mark, and only while new keys were marked.

**First fix.** We went by the flag that says that a monitor may lack events, in place of the mark. That mended the first case, and could not mend the second.

**Fix.** A monitor's record has the epoch of the last reset before its birth. One with another epoch than its shard's is from before, whatever its time.

**Cost.** A few bytes for each monitor in a shard that has ever been reset.

**Tests.** `TestARestoreTellsAMarkedMonitorWithALaterTimeThatItMayLackEvents` and `TestAMonitorWithALaterTimeIsMarkedThoughTheMarkingStopsAtOnce` failed before. Both of the tester's scripts now hold.
