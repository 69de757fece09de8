# A restore undid a finalize

**Found** by a tester of the latest fixes, on real nodes. A cluster was upgraded and finalized, and a backup from before that was restored. It was in format 6 again, so the restore's loss opened none of twenty resolved marks.

**Cause.** A founding raised the format only to 6, the newest when that line was written.

**Fix.** A founding from a backup takes the newest format that its founders share, as the manual said. A recovery of lost voters knows the cluster's format, and keeps it, so that an upgrade can still be undone after one.

**Test.** `TestARestoreTakesTheNewestFormatOfItsNodes` failed without it.
