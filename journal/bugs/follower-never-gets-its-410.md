# A follower whose loss lay in a slow shard never got its 410

**Found by.** A tester of the connectors, as a lead.

**How it showed.** It was not seen on a cluster. A follower waits 400 ms for the shards to check its cursor. If the one with the loss is always slower, each
stream begins and then ends with the trailer `cursor_gone`, which has no cursor.

**Fix.** After that trailer, rove's readers ask once without `follow`, which waits for slow shards. The manual tells other readers to do so.

**Test.** `TestAFollowerGetsTheLossOfASlowShard` (internal/tools/apiclient). Without the fix it reconnected until its deadline.

**Rerun.** There was no script.
