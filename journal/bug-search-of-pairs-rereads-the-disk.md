# A search of pairs read its values from the disk for each pair

**Found by** a tester of the fix for [the memory of searches](bug-searches-exhaust-memory.md), which caused it. No release had it.

**How it showed.** A node held 240 MB of values of three keys. A trigger that tried the pairs of 1,000 and 1,000 values of 60 kB was not acknowledged in 60 s. With `160ee38` it took 0.4 s.

**Cause.** A search had 2 MiB of shelved pieces in memory at once. Its inner loop went over more than that, so each comparison read, hashed and parsed 60 kB.

**Fix.** A piece that one fold reads for the fourth time stays in memory. The host shelves it again once the search has ended.

**Cost, and what is still open.** Such a search takes as much memory as the values of its inner loops, as it did in both releases. So does a fold with many triggers or rules that try the same values.
A larger fixed allowance would only move the stall to larger keys. To bound both, a search would have to try its pairs in blocks, which was not tried. `TestASearchOfPairsHoldsOnlySomeOfItsKeysValues` is expected to fail.

**Tests.** `TestASearchOfPairsReadsEachValueOnlyAFewTimes` failed without the fix. `TestSearchesInSeparateFoldsKeepNoValuesInMemory` checks that plain searches keep their bound.

**Rerun.** The trigger was acknowledged after 0.8 s, and the node's peak was 334 MB, against 406 MB with `160ee38`.
