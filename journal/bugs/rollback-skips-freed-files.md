# A rollback skipped files that had been freed

**Found by.** A tester of the operator's tools.

**How it showed.** After an upgrade from `bb9736ec`, a rollback of file 12 put file 8.

**Cause.** The history leaves out the versions that this release freed.

**Fix.** Without sets each version was a put, so the command sees the gap, and asks for a version.

**Cost.** None.

**Tests.** `TestARollbackSkipsNoFileThatWasFreed`.
