# A second cluster took a client's drops, and threw them away when it yielded

**Found** by a second tester of the operator's tools. The seeds came back empty during a cut. They refused a Go client's events, acknowledged its filter of drops, and set their stores aside when the cut healed.
50 of 50 keys that were delivered twice had neither a violation nor a mark. A follower's good cursor got 400 there, which tells a reader to give it up.

**Cause.** A cluster with no rules was taken to hold nothing, but it took filters. And only reads without `follow` asked whether it had rules.

**Fix.** Such a cluster answers a filter with "try again", so the client keeps it for one that has rules. It answers a cursor that is not its own with 503.

**Rejected.** Having clients keep the events too would save them, but a new user who forgot the rules would then get no error.

**Cost.** A client that has emitted before a cluster's first rules waits in `Close` for those, or for its deadline.

**Tests.** Without the fix, `Close` returned at once in `TestClusterWithoutRulesLeavesDropsWithTheClient`, and `TestClusterWithoutRulesGivesNoSureAnswerAndYields` got 400.
The tester's script now finds all 50 keys marked, and the cursor gets 503.
