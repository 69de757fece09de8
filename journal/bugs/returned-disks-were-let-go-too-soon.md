# Returned disks were let go too soon

**Found by** a tester of the operator's tools.

**How it showed.** Three machines returned after `rove recover`, and `rove node remove` freed their disks during the handover. Under a leader of `4e200e32` that lost 47,041 of 400,000 published violations.
In format 5 it lost 30,439 of 150,000, if the three were killed just as they were admitted.

**Cause.** Both times the view said that [a disk may go](../when-a-disk-may-go.md) before its node had said that it had no strays. The old leader looks only at seats, and the new one noted only a sure count.

**Fix.** In format 4 a node tells the leader that it is leaving only once its strays are gone. In format 5 a node that joins with tables after a reset is admitted as having strays.

**Cost.** In format 4 such a node gives its seats away later. If the whole cluster stops meanwhile, the others may hand it their votes, so it must be started again too.
While a reset is recent, `rove status` shows a handover for a moment at each restart.

**Tests.** `TestBeforeFinalizingANodeLeavesOnlyAfterItsStrays` and `TestTheDiskOfANodeThatDiesAsItReturnsAfterAResetIsNeeded`. The tester's script lost nothing in two runs of each case.
