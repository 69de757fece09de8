# A recovery that failed is carried out later

**Found by** a tester of the operator's tools. It is still open.

**How it showed.** Four of five machines were down. `rove recover` failed on the fifth, since one node is too few, and it was switched off. The four returned, removed it and worked on.
When it booted, no node led any more, as at `4e200e32`. If the four had been finalized meanwhile, they all exited, which is new since [finalized nodes yield](finalized-nodes-ended-the-side-that-went-on.md). That fix stays, because its bug lost published verdicts.

**Cause.** `refound` raises the index past all that the other side can reach, before any shard has served. The four take that view, whose only voter [does not vote after a restart](restarted-survivor-never-leads.md).

**Tried, and not kept.** A node that hears a leader refused a later recovery's view that has one voter. In `AnswerOlder` it yielded only to a sender that hears a leader too.
Both of the tester's scripts held, in one run each, and the control group's recovery tests showed nothing else. But the lone node stayed unready. The simulator and the voters' model were not run.
By reading, the rule is also unsound. It lapses at the next election, when the four take that view after all. And a side that has served, but has no leader for a moment, is dismissed.

**To try next.** Record in the state that a recovery has served, and let a node drop one that has not when it meets a leader. It must then restart, since its index goes back. A node of `4e200e32` would have to be judged by its whole state.

**A related wait.** A finalized node that reaches only old nodes of a later restore neither joins nor ends until one of them is upgraded.

**Tests.** These are expected to fail: `TestARecoveryThatNeverServedLeavesAHealthyClusterItsLeader`, `TestARecoveryThatNeverServedEndsNoHealthyFinalizedCluster` and `TestAFinalizedNodeThatReachesOnlyOldRestoredNodesJoinsOrEnds`.
