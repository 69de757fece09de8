# Two dead nodes with no zone stopped a cluster of one

**Found** by a tester of the latest fixes, on real nodes. Five nodes ran in one zone. Two more were started with no `--zone` and killed, one after the other, and no shard served any more.

**Cause.** Each dead node with no flag counted as a zone for an hour, so [every commit had to reach two](one-zone-committed-alone.md).

**Fix.** Nodes with no zone add up only if they have run side by side, which their ids and `DownAfter` show. To leave all dead ones out would have let one zone commit alone in a cluster whose other two are such nodes. A node with no flag that has run beside two named zones still makes the third until it is removed or forgotten.

**Test.** `TestNodesWithNoZoneMakeUpThreeOnlyIfTheyRanSideBySide` failed without it.
