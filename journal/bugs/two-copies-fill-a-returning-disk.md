# A returning node's two copies fill its disk, and stop all events

It is where [older copies](../older-copies.md) meet [full disks](../full-disks.md).

**Found** by a tester. Three real nodes with disks of 260 MiB took 134,000 keys with a verdict each, until all were low on room. One was down for 8 s, and returned with its disk.
In two runs of two it was then full, and no shard took events: for 16 s in one, and still after about 50 s in the other, by when all shards were whole again. With an empty disk in its place, it never was full. Nothing was lost.

**Cause.** The node keeps its old tables until each shard's new ones are whole, and deleted tables count until a merge has dropped them. So its use rises past 90%, and copies go on only as erasures make room.
One full keeper is overlooked only while the other two have ample room. Erasures take longer on larger disks, which we did not measure.

**Options, on paper.** To overlook one full keeper while the others are merely low is one line. But then any disk that is a little ahead of the others runs out, and hangs, where it should have stopped events.
The better fix is for a node to report the bytes that it is about to give back, so that those stop copies and not events. That needs the store to size the tables that are aside or deleted.

Tables that are aside don't expire. So a node that returns with no room for even one shard's copy should wait until its disk is enlarged or emptied. That was read in the code, and not run.

**Fix.** A node now reports how many of its bytes are aside or cleared, and those don't count toward `full`. They still count toward the last level, which stops both copies and events.
While it would be full with them, and over 1% of its capacity is cleared, it begins no copy until an erasure has given that back. It does not wait for tables that are aside to go, since two returning nodes could then wait for each other.

**Rerun.** Three nodes with disks of 260 MiB were all low on room, and one was down for 12 s. Before the fix, 19 of 186 posts in the next 40 s were refused. After it, none of 191 was, in each of two runs.
The store and the copies had changed too, so that does not show this fix's share.

**Tests.** `TestANodeThatReturnsToLowDisksStopsNoEvent` and `TestNoCopyBeginsOnAFullDiskThatIsAboutToBeErased`.
