# A body got 200 for events that were lost between its tries

Found by a tester of the changes for stalled shards, before any release had them. A body got 503, both holders of some shards were then lost, and the same body got 200 from the same node. Of 1,500 keys, 293 had none of their events, and their next triggers ended as `missing_event`. Those keys had `state_lost`, so nothing passed unseen. A repeat at another node stored everything.

**Cause.** A host [remembers a large body's results](large-body-never-acknowledged.md), and forgot them only when an operator gave up data. A shard that loses both holders goes on with no operator.

**Fix.** On each try, a host forgets the results in every shard that has begun an epoch since the last try. A shard can't go on without its holders in the same epoch. The other shards' results stay, so that changes elsewhere don't keep a body from finishing.

**Cost.** After a restart or a move of one of its members, a shard's events in such a body are committed again as repeats.

**Test.** Without the fix, `TestBodyStoresAgainWhatWasLostBetweenItsTries` found a monitor with no events after the second try. The script now has all 1,500 keys `satisfied`.
