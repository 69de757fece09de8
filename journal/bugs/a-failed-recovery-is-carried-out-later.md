# A recovery that failed is carried out later

**Found by** a tester of the operator's tools.

**How it showed.** Four of five machines were down. `rove recover` failed on the fifth, since one node is too few, and it was switched off. The four returned, removed it and worked on.
When it booted, no node led any more, as at `4e200e32`. If the four had been finalized meanwhile, they all exited, which was new since [finalized nodes yield](finalized-nodes-ended-the-side-that-went-on.md).

**Cause.** `refound` raises the index past all that the other side can reach, before any shard has served. The four took that view, whose only voter [does not vote after a restart](restarted-survivor-never-leads.md).

**It is open**, but for one part (`TestARecoveryThatNeverServedLeavesAHealthyClusterItsLeader`, expected to fail). Give such a machine an empty data directory before it boots.

**The part that is fixed.** A finalized node that meets a process of `4e200e32` with a later recovery and no leader asks for its whole state.
That is unfinished if it has had one recovery since the finalized node's index, its only voter made that, no other node works, and every shard that it has reset has one copy.
The finalized node dismisses an unfinished one once it has a leader itself, and yields to any other at once. A dismissal changes no disk.

**An attempt that we undid: dormancy** (`95321329`, `1bdfe858`). A process that started with an unfinished recovery only asked questions, in a line that no node has, until it saw a newer state or a `rove recover`. New nodes also refused such a state from the old binary.
We argued that this is safe, since the machine might as well not have booted. That was the wrong guess: the operator sees it running, and counts on its disk. Both first scripts held. A tester of recoveries then found these cases.

| case | before | dormant | narrowed |
|---|---|---|---|
| A recovery serves, loses its second node and is run again. The survivor restarts, and the first lost machines return. | Nothing was lost. | They ignored it: 0 of 100 violations were kept, and 100 of 100 keys passed with no mark. | Nothing was lost. |
| It is tried on two survivors, each while the other is off. | One more command served. | Neither could be recovered. | They served. With one on the old binary, it took three commands instead of two. |
| The healthy cluster is recovered later, beside the dormant node. | The first bug came earlier. | The node woke, and rolled the rules back. A finalized cluster ended or lost its format. | The rules and the format were kept. |
| A `--no-shards` node ran during the failed recovery, or the others have had one too. | It had the first bug. | It still had it. | We changed nothing for it. |
| Of nine nodes, the lone one restarts, four voters return, and their lost shards are recovered. | 100 of 100 held keys got their violation. | We ran only its unit test, which failed. | 90 of 100 did. The running node's disk was left out, and its status said to empty it. |

The narrowed version counted a recovery as unfinished only against nodes that had seen every earlier one, woke for any other node, and never woke after it had heard a rival. Its column is one run of each script.
It mended the tester's first three cases, but the last row follows from the idea itself: a node that hides its state also hides its disk. Losing what a running machine has is worse than the first bug, which needs a machine that was given up. So we took the dormancy out.

| option | why it lost |
|---|---|
| Refusing a one-voter view while a leader is heard (built) | Both scripts held, but the rule lapses at the next election. It also dismissed a side that had served and had no leader for a moment. |
| Undoing the write (on paper) | The lone node has by then reset its shards, under epochs past all that the others will reach. |
| Founding only once a second node calls (on paper) | Operators and scripts wait for a leader before they add nodes, and it does nothing for old disks. |
| Ending the lone process, or joining with its tables set aside (on paper) | The first makes its disk useless to a cluster that needs it. The second would bring its marks into a healthy cluster. |

**What else is left.** A lone node that keeps running keeps its word, as the command's "has begun" says. Machines that reach it then join its recovery, or end if they are finalized and it is not.
If they have served meanwhile, behind a cut, they lose their later rules (`TestARecoveryThatNeverServedTakesNoRulesAwayAfterACut`, expected to fail).
Finalized nodes still end if a `--no-shards` node took part in the failed recovery (`TestARecoveryThatFailedBesideANodeWithNoShardsEndsNoFinalizedNode`, expected to fail), or if it was made twice.
A dismissed node that is upgraded with its disk brings the first bug back.

**A related wait.** A finalized node that reached only old nodes of a later restore neither joined nor ended. It now ends if it has shards, has known of no leader in the 5 s since its start, and one of its cluster's addresses has a leader in that restore.
It would have ended had they been able to talk. One with no shards still waits until one of them is upgraded, and then joins (`TestAFinalizedNodeWithNoShardsThatReachesOnlyOldRestoredNodesJoinsOrEnds`, expected to fail).

**Tests.** `TestOnlyAnUnfinishedRecoveryIsDismissed`, `TestARecoveryThatNeverServedEndsNoHealthyFinalizedCluster` and `TestAFinalizedNodeThatReachesOnlyOldRestoredNodesJoinsOrEnds`.
These four failed with the dormancy: `TestLostMachinesJoinARecoveryThatServedBeforeASecondOne`, `TestFinalizedMachinesYieldToARecoveryThatServedBeforeASecondOne`,
`TestTwoSurvivorsThatWereEachRecoveredAloneGoOnTogether` and `TestARecoverUsesARunningNodeOnWhichAnEarlierOneFailed`.
