# Finalized nodes ended the side that had gone on

**Found by** a tester of the operator's tools. Both cases still showed after [the dismissal](lost-machines-formed-a-second-cluster.md) had got its invariant.

**How it showed.** A survivor that had missed `rove upgrade finalize` was recovered under `4e200e32`. The four lost machines returned, ended all three of its nodes, and went on without 100 of 100 published violations.
In the other case a backup from the middle of an upgrade was restored. A finalized `--no-shards` node joined it, and ended its three old nodes.

**Cause.** The invariant was right: a node ends another only if its own side is to go on. But its order knew only restores, and a recovery begins no line. It also took a finalized disk for a finalized side.

**Fix.** The order is now that of nodes which can talk: the later restore, and then the later recovery, which the index of every message shows. A node whose view is not finalized ends nobody.
A node on the losing side of its line ends itself, and says to upgrade the others first. If it has their view and no shards, it talks to the old nodes again instead.

**Wrong guesses.** We first read the saved view's format. A node that is killed just after finalizing has marked its disk but not saved that view, so it dismissed nobody, and an existing test failed. It now saves that it has passed to such a side.
We also let a node yield only when it met an old one. Restarted during the rolling upgrade, the four joined through upgraded nodes, took seats and exited, and the last old node's handover never ended. They now yield as soon as a view lists an old node.

**Weighed on paper.** Merely sparing the recovered nodes leaves two clusters and no mark. Letting every finalized disk talk to them would hand them shards that they can't read.

**Cost.** If `rove recover` runs on an old node behind a cut, the whole finalized cluster ends when the cut heals, until that node is upgraded.
A finalized disk that has joined with no shards, has got some and restarts beside old nodes ends too. One with no shards that reaches only old nodes of a later restore waits until one of them is upgraded.

**Tests.** `TestFinalizedMachinesThatReturnYieldToARecoveredSurvivor`, `TestAFinalizedNodeWithNoShardsJoinsARestoredClusterOfTwoReleases` and `TestAFinalizedNodeYieldsToASideThatHasGoneOnWithoutIt`.
