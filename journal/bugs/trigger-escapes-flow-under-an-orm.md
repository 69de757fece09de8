# A trigger's event escaped its flow under an ORM

**Found by** a tester of the clients. `160ee38` has both forms.

**How it showed.** An ordinary trigger wrote `paid`, the flow emitted `released` after the commit, and 10 of 10 were `violated`, with no error.

1. MikroORM's `em.commit()`, given to `events.commit`, sends its inserts first.
2. Drizzle's `db.transaction()` on the `db` of `transaction` sends a `COMMIT` of its own.

**Cause.** The client listed the events just before it called the function that commits. In the first form they were not written yet, and in the second their transaction was over.

**Fix.** Where a trigger may write events during the commit, the client gives the database its flows' past with `rove.expect`. Such a late event takes its `after` from that, marks included,
and is noted in the new table `rove.late`, which the client reads after the commit. Relays delete notes after ten minutes, and a client that asks after five gets no answer.
For the second form, the `db` of `transaction` links a `COMMIT` query as it does its own.

For the first form this made commits hang, and was [narrowed to an error with advice](commit-waits-for-a-second-connection.md).

**Other ways.** The tester suggested failing the transaction. That would stop programs whose verdicts are right today, such as those whose events all come from triggers.
It is done only where no trigger or no function that names `rove.emit` exists, so that such databases need no question after each commit.

**Cost.**

- Where late events are possible, a commit takes two more round trips, and one carries about 120 bytes for each key of the flow. Neither was timed.
- If the database can't be asked after such a commit, the keys are unknown, so the flow is inconclusive for all keys.
- The question is a read, so where serializable is the default it can add serialization failures, as `Follow` can.
- Services and relays need privileges on the table. The schema copies them from the outbox's.

**Not covered.** Statements after a program's own `COMMIT`, and before any `BEGIN`, are in no transaction. A `COMMIT` among other statements in one query, or with a callback, is not seen, nor is any in Go (`TestACommitAmongOtherStatementsIsLinkedToTheFlow`). No fix was tried.

**Tests.** These failed without the fix, all but the last in both languages: `TestEventsOfAFlushInsideTheCommitAreLinkedToTheFlow`, `TestAFlushWhoseCommitGetsNoAnswer`,
`TestAnEventOfAFlushHasTheMarksOfItsFlow`, `TestAFlushCommitsNoEventThatTheFlowCannotHearOf` and `TestAnORMsOwnCommitIsLinkedToTheFlow`.

**Rerun.** The tester's script gave 10 of 10 `satisfied` with each ORM.
