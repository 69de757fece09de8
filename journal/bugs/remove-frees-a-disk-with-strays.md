# `node remove` freed the only copy of verdicts

**Found** by a tester of the operator's tools, at `4e200e32`.

Machines returned after `rove recover` and began to hand their verdicts over. `rove node remove` exited with 0 while they still ran, and about 35,000 violations went with their disks.

**Cause.** The leader let a node go by its seats alone, and the command went by the view.

**Fix.** Nodes tell the leader of such tables, as [the rule for disks](../when-a-disk-may-go.md) describes. If the node dies first, the command fails and says to start it again.

**Test.** `TestTheViewNeedsADiskForAsLongAsItHasStrays`.
