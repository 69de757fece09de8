# Upgrading the outbox under live writers split long keys

**Found by** a tester of the clients. No release has it.

**How it showed.** Eight writers used keys of 1,200 bytes while the new SQL ran over that of `160ee38`. Each run had 8 or 9 false violations.

**Cause.** The migration [renames such rows](bug-outbox-long-key.md) to digests. Calls of the old `rove.emit` that had waited for its lock then made a fresh row under the whole name.

**Fix.** A trigger gives the digest to a row that is inserted with no writer, as only the old function's are.

**Cost.** Each insert into `rove.keys` tests one column.

**Test.** `TestAnEmitThatBeganBeforeTheMigrationKeepsALongKeysOrder` lacked the payment without the fix.

**Rerun.** The tester's script held, also with the SQL as one transaction.

**Reads.** A call of the old `rove.latest` that had waited for the migration found no row for such a key, and no trigger sees a read. So the migration now copies the row, and leaves the old one as it was, at the cost of that spare row.
`TestAReadThatBeganBeforeTheMigrationFindsALongKey` failed without that. A real call that waited for the migration's lock then found its key.

**Still open.** The old `rove.emit` tells its caller the row's name, which is now the digest, and an old read does not see what it adds. `TestALongKeysEventFromDuringTheMigrationCanBeFollowed` shows both.
Using the old row wherever one exists was weighed, and not tried. The look for it takes predicate locks, and races with a deletion.
Keeping each name that the index can hold was weighed, and not tried. Which names those are depends on the server's compression, so a change of that setting would split keys for good.
