# A corrupt block in a table passed the start

**Recorded by the project** (R8). The node ended only when it read that block. Until then its disk counted as a copy.

**Cause.** Pebble checks a block when it reads it, and opening the store read few.

**Fix.** Opening the store checks every block of every table, and names the file that fails.

**Cost.** A start reads all of `tables/` once. We did not time that on a large store.

**Test.** `TestCorruptBlockInAnyTableStopsTheStart`. Without the fix, `Open` gave no error for a damaged table. There was no script to rerun.

## Damage to the last write

The other half of R8: a last write that was synced and then damaged was dropped with no error, however long before the crash it was made. It has the same bytes as one that a power cut tore.
We had argued that a mark after each write would itself be the last write. That was wrong, since a mark holds nothing that could be lost.

**Fix.** A WAL that has rested for 50 ms, or for ten times its last sync, gets an empty frame. Damage before a good frame already stopped the start. A dropped write whose header can be read is now logged as a warning.

**What remains.** A write that is damaged, and is also within that rest of the crash, is still taken for a torn one. No commit is lost by it, since an election takes every restarted disk for possibly old.
Closing it takes a second sync before each acknowledgement, which we rejected on paper: it would double every commit's wait for a case that loses nothing.
So did we counting a torn disk as known to be bad. A power cut under load can tear several, and the shards would then wait for an operator.

**Cost.** One more sync each time that a node's writes pause.

**Tests.** `TestDamageToTheLastSyncedWriteIsReported` (storage/store) opened the store with no error. It now lets the WAL rest before the crash, and wants the file's name in the error.
Its former case, with no rest, is `TestDamageToAWriteJustBeforeACrashIsLogged`.
