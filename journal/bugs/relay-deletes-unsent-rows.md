# The relay deleted rows that it had never sent

**Found by.** A tester of the connectors (connectors-1).

**How it showed.** After a failover to an asynchronous replica, 468 of 500 rows that were committed on the new primary were deleted and never sent. Nothing was
marked.

**Cause.** The relay deleted by `id` alone, and the new primary gave the lost ids out again while answers for the old rows were on their way.

**Fix.** The relay keeps the SHA-256 of each line that it has sent, and deletes a row only if its line has one of the acknowledged digests.

**Other ways.** Dropping the stream at a database error passes the script, but a pooler or a restore in place gives the relay no error. It was not built.

**Cost.** Each row is hashed once in the relay and once in the database. That was not measured.

**Test.** `TestLateAnswersTouchNoRowThatTookTheirID` (internal/tools/outbox) holds a node's answers across a failover to a real replica, a `pg_restore --clean`
and a restore of the rows alone. Without the fix, the failover and the restore of rows gave "of 100 new rows, 0 were sent and 50 set aside".

**Rerun.** The script held: 0 of 500 events had no verdict.
