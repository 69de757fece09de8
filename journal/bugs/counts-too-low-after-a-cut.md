# Counts were too low just after a cut

**Found** by the tester who checked records of requests (record-11). The node that had been cut off counted 820 of 1,000 verdicts, with `shards_missing` 0.

**Cause.** A home answered surveys from its tables, with no proof that it still led. The counts of monitors by version had the same fault.

**Fix.** A survey now waits for an empty entry to commit, as lookups and listings do. A deposed home can't bring that about, so its successor answers, or the shard counts as missing.

**Cost.** Each request for counts commits one empty entry in every shard, and takes a commit longer.

**Test.** `TestADeposedHomeGivesNoCounts` asks a home that is cut off, for both kinds of counts. Without the fix it gave empty counts with no shard missing. The tester's script now holds.
