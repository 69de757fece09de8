# A transaction that only read left a ticket

Both forms are still open. The first is from a tester of mixed releases.

**How it showed.** After such a transaction, the libraries of `bb9736ec` could not read the flow's token. If PostgreSQL then crashed, the flow was unsure for all keys.

**Cause.** No library could know that no trigger had fired, or would fire at the commit.

**A fix was built and undone** (`79b517e6`). Before it committed a transaction that it began and wrote no event in, the library asked whether that had an id or a cursor `WITH HOLD`. With neither, the flow got no ticket.
That cost a round trip. In the tester's script, the 30 releases after a read became satisfied, and the 30 after a write stayed `inconclusive`. A tester of that fix found three regressions.

- With lib/pq, a `BEGIN` after an unseen `COMMIT` announces the same ticket again. If the second transaction only read, the ticket was dropped with the first one's events, and six of six releases were falsely violated.
- With pgx, a commit after `DEALLOCATE ALL` rolled back, since the question was a cached statement.
- So did every such commit of a role that may not read `pg_cursors`.

A query that can fail a good commit is worse than the doubt that it spared, so we undid it in Go, Node.js and Python.

**What lost, on paper.** To hide the ticket from old readers, as an export does, would give them false violations. To write a row for each empty ticket would store a note in the cluster for every transaction of a service.

**A released savepoint (K16) stays too.** We tried making the whole transaction's ticket sure. The expected failure passed, but an event between the release and the outer commit was then `satisfied` by a deferred trigger that had yet to run.
With only a `Query`, the library gets the same calls in both runs. The test now has that case. A driver that reports the outer commit could tell them apart, which we did not build.

**Tests.** `TestATransactionThatOnlyReadsLeavesATokenThatOldLibrariesRead` and `TestAFlowThatFollowsAnEmptyTransactionIsJudgedAfterARestart` are expected to fail, as are `TestATransactionThatWritesLeavesATokenThatOldLibrariesRead` and Python's `test_a_transaction_that_only_reads_leaves_a_token_that_old_libraries_read`.
`TestAFlowFollowsAnUnseenCommitAfterATransactionThatOnlyReads` and `TestACommitNeedsNoPreparedStatementAndNoViewOfCursors` have the regressions.
A second reader found that the undoing had dropped cases. They are back, among them `TestAFlowFollowsTheEventsOfAHeldCursor`. The case with no relay now starts one after the event, since only the undone fix could do without.
