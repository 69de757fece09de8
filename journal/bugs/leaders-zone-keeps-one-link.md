# Shards stalled when the leader's zone kept one link

**Found** by a tester with recorded runs. `160ee38` has it too.

**How it showed.** Among nine nodes in three zones, the leader's zone was cut off, but for one link from the leader. Between 7 and 14 of 64 shards showed as lost, and a post waited over 40 s, until the cut healed.
`rove status` advised `rove recover`, which is wrong during a cut. Nothing was lost. It showed in 4 of 5 runs, and not with that link cut too.

**Cause.** A node is up while the leader reaches it, even by a detour. A detour passed only one node, so two nodes could both be up and have no way to each other. Their shards neither worked nor moved.
The leader's zone is only one case. Of 120 random partial cuts among 5 to 12 simulated nodes, about a third stalled some keys for good.

**Fix** (`routing/leader.go`). From its fourth round on, a probe also tries the leader as its third node, and the ways to and from the leader may be detours themselves. So any two nodes that are up have a way.

At first every probe did so, also of a peer that was only overloaded. `TestCrowdedKeyMovesInAnOverloadedCluster` then failed on its seed, though not on four others. A peer whose frames keep coming is now spared those pings.

**Rejected.** A leader that steps down when it needs detours does not help, since the node at the link's other end has the same trouble as leader.
To declare down the nodes that peers can't reach would mean choosing a side, and would hit nodes that are only starved.

**Cost.** One more kind of record, within format 3. During such a cut the leader passes the frames on, and the last link carries all that cross it.

**Tests.** `TestShardsGoOnWhenTheLeadersZoneKeepsOneLink` and `TestNodesThatAreUpServeAllKeysBesideAPartialCut` fail without the fix.
With it, one of the 120 cuts still stalls. There ten of the twenty directions among five nodes are cut, and no three nodes are joined by links that work both ways, so there is no majority.

**Rerun.** On real nodes, the case that showed it held in 5 of 5 runs, with no wait and no shard lost.
