# Searches held all the values that they tried

**Recorded by** the project (R26).

**How it showed.** Four keys had 2,000 values of 60 kB each. Their triggers took the node where they arrived from 94 to 693 MB, and the node that had taken the values reached 729 MB.

**Cause.** A host kept every piece that it had fetched or written in memory. Its bound left out the two largest keys and all that were being fetched, since a fold starts afresh when it lacks a piece.

**Fix.** In each tick, a host moves what it has past 128 MiB to its disk (`host/shelves.go`), and a search reads that back 2 MiB at a time. All keys share one file with no name (`storage/spill`),
so nothing outlasts the process and no descriptors run out. A piece that is read back is checked against its hash, and fetched again if it differs. If the disk has [no room to spare](spilled-values-fill-the-disk-and-linger.md), the pieces stay in memory.

A search that tries the same values over and over has [a bound of its own](search-of-pairs-rereads-the-disk.md).

**Failed attempts.** Two earlier builds only dropped caches. Dropping them after a fold left the peak as it was. Dropping them during a fetch left the trigger unacknowledged for 20 s.
The first form of this fix let a cache age out during its own search, which would have closed its shelf and begun any search of over 30 s again.

**Cost.** A further trigger on such a key took 0.07 to 0.35 s, against 0.01 to 0.18 s. The pieces take disk space while their key is busy, and are written on the node's loop, with no sync.
Other keys at the node waited up to 0.25 s, against 0.27 s.

**Tests.** `TestAllFetchesTogetherStayWithinANodesMemory` and `TestASearchHoldsOnlySomeOfItsKeysValues` check the bounds. The second was expected to fail, and now gives its monitor a shelf.
`TestALongSearchKeepsItsShelf`, `TestAPieceThatItsShelfLosesIsFetchedAgain` and `TestPiecesStayInMemoryIfTheDiskFails` check the edges.
Each of the five was later seen to fail with its part of the fix taken out. No test noticed a node that was given no shelves, or a host that shelved under a running search.
`TestANodeSearchesValuesThatItHasMovedToItsDisk` and `TestThePiecesOfARunningSearchAreNotShelved` now do.

**Rerun.** On three real nodes, the two peaks were 314 and 315 MB, and the eight verdicts were the same.
