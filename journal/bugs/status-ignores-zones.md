# `rove status` exited 0 before the shards were spread over their zones

**Found by** a tester of the operator's tools (operator-5). After `--zone` was added by a rolling restart, the status was 0 for 11 s with most keys' keepers in two zones. Losing a zone then gave `state_lost` to 87 to 197 of 600 monitors.

**Cause.** `UnderReplicated` counted machines alone. And the planner took a move that mends zones for one that only evens out the load, which it holds back for 10 s after any node has gone down. So a node that went down every 10 s would have held it back for ever.

**Fix.** `Exposure.Has` says whether a shard's keepers are in under three zones, its states in one, or a quorum of its acceptors in one. Such a shard counts as under-replicated, and its move is not held back.
Only zones with a node that is up count, so that the figure still comes to 0 once a lost zone has been replaced.

**A first attempt** asked only whether a holder and two keepers lay outside each zone. The new test caught 18 shards that passed this in mid-move with four keepers in two zones, where dropping one would expose them again after the status had been 0.

**Test.** `TestShardsAreUnderReplicatedUntilTheirZonesAreSpread` gives nodes their zones one by one. Without the fix, 171 shards were at risk with a count of 0. The tester's script now loses none of 600.
