# `under_replicated` was 0 while most voters were in one zone

**Found** while the same was mended for shards (operator-5, from a tester of the operator's tools).

**Cause.** `voters_behind` looked only at whether each voter was up and had the log. Votes move one at a time, so for a moment after nodes changed zones, losing one zone would have ended the group.

**Fix.** It is at least 1 while the voters outside some zone are no majority, if the nodes that are up could make a group that outlives any zone. An announced restart of a voter waits for that too.

**Test.** `TestNothingIsUnderReplicatedOnlyIfTheVotersOutliveAZone` moves voters into one zone and examines every view. Without the fix, one had three voters there and counted none. No script shows it on real nodes.
