# Nodes were unready while most shards served

**Found by** a tester of the HTTP interface (intake-4). With three voters of seven nodes killed, all four others gave 503 on `/readyz`, and then acknowledged 33 of 40 new keys.

**Cause.** A shard counted only if none of its five members was silent. With no leader, dead nodes are never marked down.

**Fix.** A shard counts if a holder and a quorum answer.

**Test.** `TestAShardIsInReachWhileAHolderAndAQuorumAre` failed in three cases without the fix. In the tester's script all four nodes are now ready.
