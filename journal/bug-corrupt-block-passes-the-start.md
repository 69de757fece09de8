# A corrupt block in a table passed the start

**Recorded by the project** (R8). The node ended only when it read that block. Until then its disk counted as a copy.

**Cause.** Pebble checks a block when it reads it, and opening the store read few.

**Fix.** Opening the store checks every block of every table, and names the file that fails.

**Cost.** A start reads all of `tables/` once. We did not time that on a large store.

**Test.** `TestCorruptBlockInAnyTableStopsTheStart`. Without the fix, `Open` gave no error for a damaged table. There was no script to rerun.

**The other half of R8 has no local fix.** A last write that was synced and then damaged has the same bytes as one that a power cut tore, and refusing those would stop nodes after ordinary power cuts.
A mark after each write would itself be the last write. No commit is lost by it: the disk is then merely old, and an election takes every restarted disk for possibly old.
Several such disks at once are [noticed like several snapshots](bug-three-old-snapshots.md).

That half is open, and no fix was tried in code. `TestDamageToTheLastSyncedWriteIsReported` (storage/store) is expected to fail. It flips one bit of a synced record, and the store opens without that record and with no error.
