# Upgrading the outbox under live writers split long keys

**Found by** a tester of the clients. No release has it.

**How it showed.** Eight writers used keys of 1,200 bytes while the new SQL ran over that of `160ee38`. Each run had 8 or 9 false violations.

**Cause.** The migration [renames such rows](outbox-long-key.md) to digests. Calls of the old `rove.emit` that had waited for its lock then made a fresh row under the whole name.

**Fix.** A trigger counts a row that is inserted with no writer, as only the old function's are, under its digest.

**Cost.** Each insert into `rove.keys`, and each update of a number there, tests one column.

**Test.** `TestAnEmitThatBeganBeforeTheMigrationKeepsALongKeysOrder` lacked the payment without the fix.

**Rerun.** The tester's script held, also with the SQL as one transaction.

**Reads.** A call of the old `rove.latest` that had waited for the migration found no row for such a key, and no trigger sees a read. So the migration now copies the row, and leaves the old one as it was, at the cost of that spare row.
`TestAReadThatBeganBeforeTheMigrationFindsALongKey` failed without that. A real call that waited for the migration's lock then found its key.

**Writes.** The trigger first renamed the row. The old `rove.emit` then told its caller the digest, so its flow missed the event, and so did an old read.
Now the trigger takes the next number from the digest's row, and the old function goes on to write that number in the spare row. `TestALongKeysEventFromDuringTheMigrationCanBeFollowed` failed without that.
Four real calls that waited for the migration's lock were all told of a digest before, and all of their own keys after. The tester's script still held both ways.

**Other ways.** Using the old row wherever one exists takes predicate locks, and races with a deletion.
Keeping each name that the index can hold depends on the server's compression, so a change of that setting would split keys for good.
