# A search of pairs read its values from the disk for each pair

**Found by** a tester of the fix for [the memory of searches](searches-exhaust-memory.md), which caused it. No release had it.

**How it showed.** A node held 240 MB of values of three keys. A trigger that tried the pairs of 1,000 and 1,000 values of 60 kB was not acknowledged in 60 s. With `160ee38` it took 0.4 s.

**Cause.** A search had 2 MiB of shelved pieces in memory at once. Its inner loop went over more than that, so each comparison read, hashed and parsed 60 kB.

**Fix.** A piece that one fold reads for the fourth time stays in memory. The host shelves it again once the search has ended.
At first that had no bound, so eight searches could hold eight whole keys and end the node (R26). Now all of a node's searches share 256 MiB for it, in the order in which they ask. What finds no room is read each time.

**Cost.** Searches past that room are much slower. Trying pairs in blocks would spare most reads. It was not tried, since it would not help a fold in which many triggers or rules try the same values.

**Tests.** `TestASearchOfPairsReadsEachValueOnlyAFewTimes` failed without the first fix, and `TestSearchesInSeparateFoldsKeepNoValuesInMemory` checks that plain searches keep their bound.
`TestASearchOfPairsHoldsOnlySomeOfItsKeysValues`, `TestSearchesOfPairsShareTheirRoom` and `TestASlowFoldKeepsToTheRoomOfItsHost` failed without the room.
The first of those was expected to fail before, and now gives its search a room with no space. The test of reads gives it enough. No search meets both demands at once.

**Rerun.** The first trigger was acknowledged after 0.5 s.
Eight keys with 156 MB of values each then got a trigger at once, on a node that had peaked at about 350 MiB. With no room it reached 1,408 MiB and took 6.5 s. Now it reached 675 MiB and took 62 s, on busy cores, with the same verdicts.
