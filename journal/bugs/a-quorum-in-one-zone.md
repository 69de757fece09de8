# A shard could commit within one zone

The author of the forwarding layer saw one seed of the simulator's [spreading cut](../a-cut-that-spreads.md) lose shards while the control group's leader was inside the cut zone. It stopped once such a leader handed over, with its cause unknown.

**How it showed.** It came back in 3 of 24 runs of `99835fbd` with that commit's changes turned off, and in 3 of 36 of `ee72be83` with only the handover off. Two to eleven of 256 shards were called lost, and answered nobody while the zone was away. None was reset.

**Cause.** The leader called well nodes of the other zones down, and for some shards those were all three members outside its zone. The other two were then the only acceptors, with a quorum of two.
A spare from another zone joined only as a learner, so that commits would not wait for it. Once the zone was gone, nobody could tell what the pair had committed.
A second way led there too. The spare that made up a quorum was simply the next on the ring, which could be a third of the same zone.

**It was more than a false report.** A script cuts those three members off until they are down, has an event acknowledged, and then cuts the zone off. The pair had acknowledged it alone, so `rove recover` after the zone's loss would have had to give the shard's last commits up.
That needs no leader inside the zone, so the handover had only made it rarer.

**Fix.** Two acceptors of one zone no longer count as a pair, so a third is an acceptor at once. A spare that takes a quorum out of one zone is preferred to any other, even from a zone that is shaken, and is not shed.
The price is that such a shard's commits wait while the third catches up. The six runs that had lost shards now lose none, though without the handover their slowest verdicts still take about 4 to 5 s.

**What stays.** A pair still commits if no other zone has a working holder. Successors that are chosen after their grace, while most nodes of two zones are down, can also put three keepers in one zone until they are moved. `rove status` counts such a shard as under-replicated.

**Another bug.** One more of the 24 runs lost no shard, but its leader removed a well voter, and was cut off before it had added the successor. That left four voters, two of them in the lost zone, and no leader.
A voter is now [replaced by joint consensus](../replacing-a-voter.md).

**Tests.** `TestAZoneMayGoJustAfterAShardsOtherMembersWereCalledDown` is the script, and `TestNoQuorumIsInOneZoneWhileAnotherHasANode` checks the invariant under random failures within the grace. Both failed before. We did not repeat it with real processes.
