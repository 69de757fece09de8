# Nodes without shards took votes from holders

**Found** by a tester of the core (core-13). Two nodes with `--no-shards` and no zone took two of five votes from six holders in three zones. When they went and a holder restarted, the group had no leader.

**Cause.** An empty zone outranked holding shards, and a node with no zone counted as one. The test showed the same for such nodes in zones of their own, and that a leader without shards kept its vote for good.

**Fix** (`control/ranks.go`). A node without shards gets a vote only if there are too few holders, or if its named zone is needed to outlive another. A leader without shards passes the lead on when a better voter is at hand.

**Cost.** A node that is to break the tie between two zones needs `--zone`.

**Test.** `TestANodeWithoutShardsVotesOnlyWhereItIsNeeded` failed in four of its five layouts without the fix, and `TestALeaderWithoutShardsGivesItsVoteToAHolder` failed too. The tester's script now holds.
