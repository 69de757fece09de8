# A library's commit took a hidden transaction for its own

Both forms were known issues, one of them from a tester of the clients.

**How it showed.** After a rollback within Go's `Attach`, a trigger's event followed no flow, and was falsely violated. So was an event between a program's own commit and the library's, under `Attach` or where the server's reports were hidden, as on PostgreSQL 13.

**Cause.** With no report of its end, the library took the ticket's transaction to be open.

**Fix.** Where the driver does not show it, the library asks before its commit whether `rove.flow` still has the ticket. If not, it does as after a report: earlier events are unsure, and the open transaction gets a new ticket.

Such a question had been [taken out](../edges-that-the-clients-could-not-see.md) for its cost and its dangers. Node.js now asks only a connection that is idle and still leased, so it waits for no cursor.
Go again sends an empty query first, which pgx refuses with no harm while rows are open. It now knows pgx by its types, since the old probe failed on purpose, which a program's tracer would show at each commit.

**What went wrong.** The question could [roll the transaction back](a-question-lost-its-transaction.md).
The manual also came to say that pgx 5 needs no new `Attach` after a rollback, which a tester of this fix disproved. Only `Commit` asks, so `Export` gave the dead ticket and `Emit` failed, and a wrapper of `sql.Tx` or of the connector hides pgx.
All that was so before, and we put the earlier instruction back. We tried no fix in code: a question in each call would add two round trips, and a wrapped driver can't be told from one that a question would harm.

**Cost.** Two more round trips for each commit under Go's `Attach` with pgx. The others, and Go's `Begin`, pay only where reports are hidden.

**Asking through any `sql.Tx` was built and undone** (`a0678b98`). A `sql.Tx` holds a read lock while it has open rows. Go tried that lock by reflection, and so could ask through lib/pq, a wrapped connector or a type that embeds the `Tx`.
A tester of that fix showed that a wrapper which holds its own mutex in queries and around the commit then deadlocked, in both of two runs (`TestAnAttachedCommitWithNoEventDoesNotQueryThroughAWrapper`).
Seals brought that hang back, since they need a query at every commit. A seal whose context no driver has looked at within 2 s is now given up, and the flow is unsure (`TestAnAttachedCommitEndsThoughItsWrapperHoldsALockAroundIt`). A plain timeout would have cut slow seals short.
`TestAHiddenRollbackIsNoticedThroughAWrappedConnector` stays as an expected failure.

**Noticing at an export was built and undone** (the same commit). `rove.pending` listed the open tickets, and an export took a missing one for an ended transaction. But `RESET ALL` also clears that list.
In Go the flow then followed events that had yet to commit, and six of six releases before their payments were `satisfied` (`TestAnExportAfterAResetDoesNotPutItsFlowAfterTheCommit`).
A silent pass is worse than the false violation, so we undid it in all four languages. The tester suggested handing such a ticket over as unread, which we did not try.

**The export's fix.** That silent pass came from Go's handing the ticket over, which changed the flow. So `rove.pending` lists the tickets again, but a missing one now only makes the exported token lossy, in Go, Node.js and Python. Its reader is unsure, and the flow is untouched.
It takes no further query, and needs this release's schema. The tests are `TestAnExportAfterARollbackWithinAnAttachedTransactionIsNotMisjudged` and `test_an_export_after_a_retry_within_attach_is_not_misjudged`, and both gave `violated` before.

**One rule in the database failed.** We made every event with no ticket or token unsure in any session that has ever had `rove.flow`. That is one line in `rove.is_wrapped`, and it ended the false violations with open rows and in a whole bypassed transaction.
But a true violation in plain SQL became `inconclusive` on any pooled connection that a library had used (`TestPlainSQLIsJudgedOnAConnectionThatALibraryHasUsed`). That is ordinary use, and a pooler would spread it to other programs.
The database gets the same statements from a flow that goes on after a rollback as from the pool's next user.

**Still open.** These are not asked: Go's other drivers, since lib/pq before 1.12 has no guard for open rows; a connection with open rows; and one that an ORM may have given back to its pool.
A statement that commits by itself, after the attached transaction has ended, looks to the database like plain SQL.

**Tests.** `TestAnAttachedCommitNoticesThatItsTransactionHasEnded`, `TestATriggerFollowsTheFlowAfterARollbackWithinAnAttachedTransaction`, `TestAnEventBetweenAnUnseenCommitAndAnEmptyOneIsNotMisjudged`,
and the cases that `TestACommitThatPassesTheLibraryByIsNotMisjudged` had left out.
