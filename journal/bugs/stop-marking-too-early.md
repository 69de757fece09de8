# `rove recover --stop-marking` just after a restore did nothing

**Found** by a tester of the operator's tools. The command was run as soon as the restored nodes were up, and said that new keys were no longer marked. Then 200 of 200 new keys were marked.

**Cause.** The word ends the marking of the resets before it, and shards are reset only some seconds after the restore is declared.

**Fix.** The leader does not take the word while a shard is yet to be reset. The request is repeated meanwhile, and fails with 503 if that takes too long.

**Rejected on paper.** Letting the word hold for the resets to come would also cover a loss that the operator accepts later, and knows nothing of yet.

**Cost.** The command fails for as long as a shard waits for its disks after a restore.

**Test.** `TestStopMarkingJustAfterARestoreHolds` found a new key marked without the fix. The tester's script now finds 0 of 200.
