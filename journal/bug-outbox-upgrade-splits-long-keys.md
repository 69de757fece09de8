# Upgrading the outbox under live writers split long keys

**Found by** a tester of the clients. No release has it.

**How it showed.** Eight writers used keys of 1,200 bytes while the new SQL ran over that of `160ee38`. Each run had 8 or 9 false violations.

**Cause.** The migration [renames such rows](bug-outbox-long-key.md) to digests. Calls of the old `rove.emit` that had waited for its lock then made a fresh row under the whole name.

**Fix.** A trigger gives the digest to a row that is inserted with no writer, as only the old function's are.

**Cost.** Each insert into `rove.keys` tests one column.

**Test.** `TestAnEmitThatBeganBeforeTheMigrationKeepsALongKeysOrder` lacked the payment without the fix.

**Rerun.** The tester's script held, also with the SQL as one transaction.

**Still open.** A call of the old `rove.latest` that is under way finds no row for such a key, and no trigger sees a read. `TestAReadThatBeganBeforeTheMigrationFindsALongKey` shows it.
Keeping each name that the index can hold was weighed, and not tried. Which names those are depends on the server's compression, so a change of that setting would split keys for good.
