# With most nodes dead, the metric said that all was fully copied

**Found** by a tester of the operator's tools. With three of five nodes killed, `/v1/cluster` counted 64 of 64 shards as under-replicated, and `rove_shards_under_replicated` was 0.

**Cause.** A node with no leader can't know, and counts all shards. Only the handler of `/v1/cluster` applied that rule.

**Fix.** It is in `describeCluster`, which both use.

**Test.** `TestWithNoLeaderTheMetricCountsAllShardsAsUnderReplicated` fails without it, and the tester's script now holds.
