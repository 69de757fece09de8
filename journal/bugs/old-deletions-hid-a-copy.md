# Old deletions could hide rows of a shard's copy

**Found by** reading the code, and shown in a test of the store. It was not seen on real nodes, and no release had it.

**Cause.** A scan that finds a table empty notes that it has no cold rows, and `Clear` then skips it, though the cold tables still have its deletions. A later copy into that place could join an older run of copies, behind those deletions. A monitor that had expired there and begun again elsewhere was then missing from the copy.

**Fix.** A copy joins a run only if no newer run shows a row of its tables. The cold tables check that themselves, and no longer take it on trust.

**Test.** `TestOldDeletionsHideNoImportedRow`.
