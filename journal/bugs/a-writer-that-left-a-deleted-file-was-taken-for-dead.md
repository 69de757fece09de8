# A writer that left a deleted file was taken for dead

**Found** by running `TestEveryEventIsDeliveredOnceTheFaultsStop` many times on a busy machine. It failed in 1 of 13 runs.

**How it showed.** Twelve living writers had their rings reported as damaged and then as finished, which gives each a false `*` verdict.

**Cause.** A writer whose file was deleted marks that as incomplete, closes it, and makes another. A drainer that still had the old file took its closing for a death unless a new one lay at the stem just then. That one may not be made yet, or may have been deleted too.

**Fix.** The closing of a file that is both deleted and incomplete proves no death. The drainer delivers what the file has, and lets go of it without finishing its name. If the writer is dead after all, the cluster misses it and gives the same verdict as for a loss.

**Test.** `TestAWriterThatLeavesADeletedFileIsNotTakenForDead`.
