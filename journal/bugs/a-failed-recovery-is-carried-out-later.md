# A recovery that failed is carried out later

**Found by** a tester of the operator's tools.

**How it showed.** Four of five machines were down. `rove recover` failed on the fifth, since one node is too few, and it was switched off. The four returned, removed it and worked on.
When it booted, no node led any more, as at `4e200e32`. If the four had been finalized meanwhile, they all exited, which was new since [finalized nodes yield](finalized-nodes-ended-the-side-that-went-on.md).

**Cause.** `refound` raises the index past all that the other side can reach, before any shard has served. The four took that view, whose only voter [does not vote after a restart](restarted-survivor-never-leads.md).

**The invariant.** A process that starts with an unfinished recovery is as good as switched off, until an operator speaks again. That is safe whatever the disk's past, since the machine might as well not have booted.
A state shows by itself that it is unfinished: its only voter has founded it anew, no other node works, and every shard that it has reset has one copy. So the rule also holds for disks of `4e200e32`.

**Fix.** Such a process only asks questions, in a line that no node has, so nobody takes its index. It wakes with any newer state, or when it or another node is given `rove recover`, and that recovery has its disk.
The old binary still shows its state. So a node takes a later recovery from a process with no view and no leader only as a whole state, and only if that is not unfinished. A finalized node that hears a leader dismisses an unfinished one.

| option | why it lost |
|---|---|
| Refusing a one-voter view while a leader is heard (built) | Both scripts held, but the rule lapses at the next election. It also dismissed a side that had served and had no leader for a moment. |
| Undoing the write (on paper) | The lone node has by then reset its shards, under epochs past all that the others will reach. |
| Founding only once a second node calls (on paper) | Operators and scripts wait for a leader before they add nodes, and it does nothing for old disks. |
| Ending the lone process, or joining with its tables set aside (on paper) | The first makes its disk useless to a cluster that needs it. The second would bring its marks into a healthy cluster. |

**Cost.** The lone node stays unready, and needs an empty data directory to join again. Its status says so. An empty node beside it gets no state, so the second `rove recover` must go to a node with a disk.

**What is left.** A lone node that keeps running keeps its word, as the command's "has begun" says. Machines that reach it then join its recovery, or end if they are finalized and it is not.
If they have served meanwhile, behind a cut, they lose their later rules (`TestARecoveryThatNeverServedTakesNoRulesAwayAfterACut`, expected to fail).
Nodes of `4e200e32` still take the state from another of that release. No code of today takes part in that, so it has no test.

**A related wait.** A finalized node that reached only old nodes of a later restore neither joined nor ended. It now ends if it has shards, has known of no leader in the 5 s since its start, and one of its cluster's addresses has a leader in that restore.
It would have ended had they been able to talk. One with no shards still waits until one of them is upgraded, and then joins (`TestAFinalizedNodeWithNoShardsThatReachesOnlyOldRestoredNodesJoinsOrEnds`, expected to fail).

**Tests.** `TestARecoveryThatNeverServedLeavesAHealthyClusterItsLeader`, `TestASecondWordGoesOnFromAnUnfinishedRecovery`, `TestOnlyAnUnfinishedRecoveryIsDismissed`,
`TestARecoveryThatNeverServedEndsNoHealthyFinalizedCluster` and `TestAFinalizedNodeThatReachesOnlyOldRestoredNodesJoinsOrEnds`.
