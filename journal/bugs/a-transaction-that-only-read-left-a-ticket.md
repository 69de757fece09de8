# A transaction that only read left a ticket

Both forms were known issues (compat-1, and K13 or W9), the first from a tester of mixed releases.

**How it showed.** After such a transaction, the libraries of `bb9736ec` could not read the flow's token. If PostgreSQL then crashed, the flow was unsure for all keys.

**Cause.** No library could know that no trigger had fired, or would fire at the commit.

**Fix.** Before it commits a transaction that it began and wrote no event in, the library asks whether that has an id. With none it has written nothing, and has no deferred trigger, so the flow gets no ticket.
The question also checks that the transaction is still the ticket's, and that it has no cursor `WITH HOLD`, whose query runs at the commit. Node.js queues it together with the commit, so that no stray query falls between them.

**Cost.** One more round trip in each such transaction.

**Rerun.** In the tester's script, all 30 releases after a read are now satisfied. The 30 after a transaction with an event are still `inconclusive`.

**Still open.** A transaction that writes rows, or is attached or Java's, still leaves a ticket, since `rove.enter` takes an id. Two ways were weighed on paper.
To hide the ticket from old readers, as an export does, would give them false violations. To write a row for each empty ticket would store a note in the cluster for every transaction of a service.

**A released savepoint (K16) stays too.** We tried making the whole transaction's ticket sure. The expected failure passed, but an event between the release and the outer commit was then `satisfied` by a deferred trigger that had yet to run.
With only a `Query`, the library gets the same calls in both runs. The test now has that case. A driver that reports the outer commit could tell them apart, which we did not build.

**Tests.** `TestATransactionThatOnlyReadsLeavesATokenThatOldLibrariesRead`, the first part of `TestAFlowThatFollowsAnEmptyTransactionIsJudgedAfterARestart`, and `test_a_transaction_that_only_reads_leaves_no_ticket`.
The tests' `commit` now takes an id, so that the tests of empty tickets still have one.
