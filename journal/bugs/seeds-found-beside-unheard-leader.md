# Empty seeds founded a second cluster while only the leader was cut off

**Found** by a tester who checked a record of requests (record-7). The seeds then gave 404 for an acknowledged key, and an empty listing as complete.

**Cause.** Only the leader reminded seeds that are not members of the living cluster.

**Fix.** Every node does. And a cluster that has never had rules answers lookups and listings with 503, since it can't know that it is the only one.

**Cost.** Those two calls get 503 on a new cluster, until its first rules. While a seed is down, each node sends it up to four small messages a second.

**Tests.** `TestSeedsDoNotFoundWhileAnyNodeReachesThem` saw a second cluster without the fix, and `TestClusterWithoutRulesGivesNoSureAnswerAndYields` a complete listing. The tester's script now finds one cluster.
