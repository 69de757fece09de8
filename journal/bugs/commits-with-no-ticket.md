# The libraries committed transactions that had no ticket

Found by testers of the clients. Java's auto-commit was a known issue.

**How it showed.** A trigger's events neither followed the flow nor preceded it, which gave false violations. It took `RESET ALL`, a rollback or a chained commit within a block, or `COMMIT; BEGIN; INSERT` in one text.
In Java, so did a `COPY`, auto-commit, a transaction after a read-only one that had ended unseen, and one in the common pool.

**Cause.** A ticket is a local setting that is entered once, before the first statement. Nothing checked that the transaction which committed still had one.

**Fix.** Before a library commits, it enters a new ticket if the open transaction may lack one. `rove.enter` already gives a ticket the events so far, so these get their right verdicts.
Java does that for work with no flow only if the transaction has events. Python's `attach` refuses a connection with none.

**What lost.** Marking each wrapped session as unsure was weighed on paper. `RESET ALL` clears such a mark too, a pool passes it to plain statements that follow the manual, and the flow would still miss the events.

**Still open.** After a rollback within `Attach`, an ORM's `attach`, or `TxEvents` on anything but a client of `pg.Pool`, a pool may have given the connection to another, so no ticket is entered. Node.js and Python make the flow unsure, but the triggers' events follow no flow (`TestATriggerFollowsTheFlowAfterARollbackWithinAnAttachedTransaction`).
The same holds for a transaction that begins and commits within one text, and for Java's auto-commit, whose fix [lost rows](auto-commit-lost-other-threads-rows.md).
Much of [the first](hidden-end-of-a-transaction.md) and of [the second](ticketless-events-were-sure.md) has since been fixed.

**Cost.** One more query before such a commit, and before each commit of Java work with no flow.

**Tests.** `TestEventsFromSQLStayTiedToTheFlowThatCommitsThem`, `TestAJavaProgramFollowsWhatItCommitsOverJDBC` and `test_a_retry_within_attach_is_not_misjudged`.
