# Names of expired keys outlasted every erasure

**Found by** searching the files of five real nodes, after 40,000 keys with a retention of 40 s had expired beside 40,000 that stayed. In both runs three nodes kept some of the names in `tables/`, in the longer one for 70 s after all else had gone, with an erasure due every 20 s.

**Cause.** A merge drops a row only if the cold tables have a newer one. A row that stays in the cache goes to the hot file instead, so its older value stayed for as long as the newer one was cached, which on a quiet node has no end. Here the row was a replica's saved fields, which hold the newest rows of its index.

**Fix.** The checkpoint before an erasure moves every changed row out of the cache that the cold tables may have a value for. Emptying the whole cache would be simpler, but each live monitor would then be read back.

**Test.** `TestAValueThatACachedOneReplacesLeavesEveryFile`.
