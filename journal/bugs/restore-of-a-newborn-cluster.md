# A restore of a backup from a cluster's first moments marked nothing

**Found** by a tester of the operator's tools. With a backup from before any shard had started, lost keys were judged as new, and a later cursor skipped 9 of 100 violations.

**Cause.** A shard was reset only as it ended a comparison of its disks. One that had never started has none to compare.

**Fix.** Such a shard is reset as it starts, if a restore or `rove recover` calls for that. `--stop-marking` waits for it.

**Test.** `TestARestoreResetsShardsThatHadNotStartedInTheBackup` failed before. The tester's script now gives 100 marks, and 410 for the cursor.
