# Later queries overtook a program's own COMMIT in Node.js

**Found by** a tester of [the fix for an ORM's own commit](trigger-escapes-flow-under-an-orm.md), which caused it. No release has it.

**How it showed.** A program queued `INSERT`, `COMMIT`, `BEGIN`, `INSERT` and `ROLLBACK` on the `db` of `transaction` with no `await`, and lost its first row. Also, a `COMMIT` after a caught error threw, where it had rolled back quietly.

**Cause.** The client sent the `COMMIT` only once `rove.finish` had answered, and not at all if that failed.

**Fix.** Later queries and events wait their turn behind the commit. In a transaction that has already failed, the `COMMIT` is sent as it is.

**Cost.** None for a program that awaits its queries.

**Tests.** `clients/node/test/transaction.test.ts` and `TestAnORMsOwnCommitRollsBackQuietlyAfterAnError` failed without the fix.

**Rerun.** The tester's script kept 3 of 3 rows, and Drizzle's commit after a caught error did not throw.
