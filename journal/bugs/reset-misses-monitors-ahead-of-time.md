# A reset did not mark monitors that were ahead of cluster time

**Found** by reading the code, during [the fix for leaping time](returning-node-makes-time-leap.md) that brought it in, and then by a tester of the control group on real nodes.

**How it showed.** All voters die, and the other nodes commit 40 s later. All then stop, a restore is declared, and the voters start first. None of 134 keys got a mark, so one that had lost events could pass in silence.

**Cause.** The voters go on from the time on their disks, so those monitors carry later times than the cluster's. A reset marked those that were last touched no later than itself, and took these for newer.

**Fix** (`shard/settle.go`). While a shard marks new keys, every monitor that is born there has a mark. So one that has none is from before the reset, whatever its time.

Two more faults showed on the way. An ended key that a reset had touched got no verdict at a lookup, although the manual says so; it now does, and the simulator's check allows for that one verdict.
And a longer retention began the marking of a reset again after that had lapsed, which would now have marked live keys too. The leader therefore records that it has lapsed.

Timeouts of those monitors [were late](timeouts-late-after-time-went-back.md), and this fix [marked too much after an upgrade](upgrade-after-a-recover.md).

**Tests.** `TestAResetMarksMonitorsThatAreAheadOfClusterTime`, `TestARestoreMarksMonitorsWithLaterTimesThanItsOwn` and `TestALongerRetentionMarksNothingForAResetThatHasLapsed` fail without these changes.
On twelve real nodes, 139 of 139 keys had no mark before, and 0 of 125 after.

**Rerun of the mark at a lookup.** Three real nodes had 100 ended keys when a restore was declared, and 50 of those were looked up twice. The build before gave no verdict.
With the fix, each of the 50 had its one `state_lost` in the first answer and in the listing, and the other 50 had none. Since [ended keys are marked at once](reset-leaves-ended-keys-unmarked.md), all 100 have it before any lookup.
