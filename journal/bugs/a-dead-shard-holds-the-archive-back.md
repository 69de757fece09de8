# A dead shard holds the whole archive back

**Found by** a tester of [the new trace log](../archiving-what-was-stored.md). It is open.

**How it showed.** All three members of some shards were killed, out of seven nodes, and two events were posted for each key. A minute later, `through` still stood at the second post. In a like run of `13add524` it was 2 s behind. With one event for each key it went on, since those were all sent home and logged as unanswered.

**Cause.** `through` stays behind the oldest event that a node's log may yet get. A host keeps its copy of a refused event for up to half of the retention.

**Not done.** Leaving those copies out would take one line. But an archive would then claim a time in which a dead shard's keys lack their waiting answers, and a backtest would give `overdue` where the cluster has given nothing. That needs a `through` for each shard.

**Test.** `TestADeadShardHoldsNoArchiveBack` is expected to fail.
