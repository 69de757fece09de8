# Go's `Tx.Commit` failed if a query's rows were still open

**Found by** a tester of the clients.

**How it showed.** A program read one row of `INSERT … RETURNING`, deferred `rows.Close` and committed. That works with a `*sql.Tx`. After `rove.Begin` it got "driver: bad connection", and its transaction was rolled back.

**Cause.** `Commit` asks the database for the transaction's events first, on the connection that the rows still held. `database/sql` closes them only in its own `Commit`.

**Fix.** A `Tx` remembers its latest query, which is the only one that can hold the connection, and closes it first (`client/sql.go`). That covers `Query`, `QueryRow` and their forms with a context.

**Cost.** Two small allocations for each query. Rows that are read after the commit seem to have ended, where `database/sql` gives an error (`TestRowsThatACommitCutsShortGiveAnError`).

**Test.** `TestACommitClosesTheRowsThatAreStillOpen` failed in four cases without the fix.

**Rerun.** The tester's program committed, once its query went through the `Tx` and not the inner transaction.

**Still open.** A `Tx` does not see the rows of a `*sql.Stmt` or of the inner `*sql.Tx` (`TestACommitClosesTheRowsOfTheInnerTransaction`). `database/sql` has no call that closes them and leaves the transaction open.
We weighed committing without the question, and did not try it: the events that SQL wrote would stay unlinked, which can give a false violation.
