# `rove recover` waited in vain for shards whose keepers were all gone

**Found** by a tester of the handover after a recover, who recovered two nodes of nine that kept no shard. The command waited two minutes and failed, and the status gave no advice. A second command worked at once.
`160ee38` does the same if the three keepers of a cluster's only shard go.

**Cause.** A shard was lost only once a candidate said so, and with no keeper running there is none. After founding the control group anew, the command repeats its word only while some shard is lost.

**Fix.** A node that hears a leader also counts a shard as lost if every member with its tables is down (`cluster/health.go`).

**Cost.** Such a shard shows as lost as soon as its keepers are declared down, where a candidate waits 3 s. Seven outages of four nodes of five showed none as lost once they were over.

**Test.** `TestAShardWithNoRunningKeeperIsLost` fails without the fix. On real processes the command now ends within 7 s.
