# Spilled values filled the disk, and outlasted their keys

**Found by** a tester of the fix for [the memory of searches](searches-exhaust-memory.md), which caused both. No release had them.

**How it showed.** A node with 127 MB free took one trigger on a key with 270 MB of values, and exited with `no space left on device`.
On another cluster, 1,989 values of a key with `retain: 5s` were still in a node's file 54 s after the key had expired.

**Cause.** The spill file grew until a write failed, which left the WAL no room. A closed shelf only listed its blocks as free, so their bytes stayed for as long as any other key had a shelf.
A shelf also lasted 30 s, whatever its key's retention.

**Fix.** The file leaves the store the same room as the trace log does (`storage/room`). A closed shelf's blocks are given back to the file system, or overwritten where that is not possible.
A shelf that no fold awaits is closed after its key's retention.

**Cost.** On a disk that is nearly full, values stay in memory, as they did before there were shelves. A huge key with a retention of under 30 s is fetched again after a rest of that length.

**Tests.** `TestTheStoreKeepsHalfOfASmallDisk`, `TestAClosedRegionLeavesAFileThatOthersKeep` and `TestAShelfLastsNoLongerThanItsKeysRetention` each failed without their part.

**Rerun.** The node went on with 65 MB free, and gave the verdict. No value of the expired key was left after 1 s.
