# Trying a backup out stopped the live cluster

**Found** by a tester, on real nodes, before any release had it. A backup of five nodes was tried out with the live cluster key, which the manual says changes nothing there.
The copies could not reach the live nodes for their first 12 s, and one ran on a machine whose node had died just before. All five live nodes then stopped, and asked for their disks to be replaced.
With fresh addresses, or at `bb9736ec`, none did.

**Cause.** Since [the later restore goes on](../the-later-restore-goes-on.md), a line gives itself up even if it has a leader. All that told a restore from a copy was whether the sender's address was known,
and a cluster goes on calling the addresses of its seeds and of nodes that are down. The test of copies used only new addresses.

**Fix.** A line does not yield to another if a node works in both, and no node works there under both the name and the address that it has here. A recycled address has another name.

**Our first fix** asked only whether a node works in both. On paper, that left two clusters after a real restore in which a site is cut off, can't be stopped, and has its nodes restored on new machines.
Wrong answers are worse than a stop, so the rule became narrower. `TestARestoreThatMovedMostNodesStopsTheirOriginals` has that case.

**What is left.** Two trials with the live key still stop live nodes, which keep their data. In one, a dead node's copy runs at that node's own address, which looks just like the restore above.
In the other, a live node has had no leader for 5 s, and sees what it would after a restore onto new machines. At `bb9736ec` such a node stopped at once.

**Test.** `TestACopyAtAnAddressThatTheLiveClusterKnowsStopsNobody`, with a planted bug that takes the fix out.

**A later attempt** no longer took a copy at a dead node's address for proof of a restore. `TestACopyAtItsDeadOriginalsAddressStopsNobody` then held, and so did the guard above.
But a real restore that can reach one machine of five gives every node the same disk and the same messages, and its four originals went on beside the restored cluster. So no fix is possible. `TestARestoreThatKeptOneMachineStopsTheOtherOriginals` now has that run.
