# One cut link got a distant node declared down

**Found** by a tester with recorded runs. Three nodes were 25 ms apart, and only the link between the leader and one of them was cut. That node was down for about a second, in three cuts of three.
The other two published verdicts from two disks meanwhile. When the tester then destroyed those disks, 87 of 263 published verdicts were gone.

**Cause.** A detour takes about ten round trips to set up. The leader gave up after a fixed 420 ms, although the node had already answered through the third.

**Fix.** The leader counts the silence from the node's last answer through a third node, for up to 3 s (`control/owing.go`).

**Cost.** Keys wait for the detour and not for a failover, which took 1.0 s here against 1.1. A node that answers through a third but never gets a detour is declared down up to 3 s later.

**Test.** `TestADistantNodeCutOffFromTheControlLeaderStaysUp` failed at 25, 40 and 60 ms without the fix.

**Rerun.** On real nodes none was declared down in three cuts, and none of 248 verdicts was lost.

**Still open.** The tester ran the fix on busy cores. Nodes still went down in 1 of 12 cuts at 25 ms, 1 of 3 at 40 ms and 4 of 6 at 50 ms, often at a repeated cut, and at 60 ms 77 of 261 verdicts were lost.
With no delay, a link that healed and was cut again within a second downed a node in 1 of 60 cuts, since a node ignores word of a cut for a second after its detour has ended.
`TestANodeStaysUpWhileItsLinkToTheLeaderFlaps` is expected to fail, and no fix was tried for that.

In the simulator, at 85 ms each way, the first answer through the third comes after the 420 ms. `TestAVeryDistantNodeCutOffFromTheControlLeaderStaysUp` is expected to fail.
A silence that grows with the node's distance might mend that, and would slow each failover of such a node. It was not tried.
