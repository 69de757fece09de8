# A repeat was acknowledged from memory after a recovery

**Found** by a tester of backups and recoveries. A node acknowledged a post, outlived `rove recover` of the other voters, and got the same events again. It answered 200 for some that their shard had lost, and did not store them.
In three runs that was 8 to 10 of 1,920 events, all on keys that the recovery had marked. With first posts of under a second there were none.

**Cause.** A host remembers the results of slow posts for as long as their shard's era lasts, and the era was `uint32(Epoch + Resets)`. A new identity begins its epochs at a multiple of 2³², so its eras were the old ones again.

**Fix.** The era is both numbers, whole (`host/results.go`). The same three runs then lost none.

**Test.** `TestARememberedResultHoldsOnlyWhileItsShardIsUnchanged`.
