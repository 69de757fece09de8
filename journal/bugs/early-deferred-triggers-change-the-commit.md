# Running deferred triggers early changed the program's own commit

**Found by** a tester of the connectors, in two forms. Both came from [the fix for connectors-5](deferred-trigger-unlinked.md), and `160ee38` has neither.

**How it showed.**

1. A bulk transaction with deferred foreign keys committed in 3.8 s without rove, and failed through the client under `statement_timeout = '1s'`.
2. One deferred trigger added lines to a total, and fired a second that wrote the invoice. A plain commit gave 60, and the client's gave 10, with no error. Neither trigger had anything to do with rove.

**Cause.** `rove.finish` ran `SET CONSTRAINTS ALL IMMEDIATE` in every transaction. That is an ordinary statement, so the timeout covers it, where a commit's triggers have none.
It also makes a deferred trigger that is fired meanwhile run at once, where a commit queues it behind the others.

**Fix.** `rove.finish` leaves the triggers to the commit unless the database has a deferred trigger of its own and some function that names `rove.emit`.
If a trigger then writes an event all the same, as through SQL from a table, the transaction fails with the cause, since no flow could hear of that event.
Where the triggers do run early, a first call lifts the timeout for the rest of the transaction and asks to be called again, since a statement can't lift its own.

**Left open,** until [the early run was removed](any-emit-runs-deferred-triggers-early.md). Where some function does name it, form 2 remained. These ways to close it were worked out on paper, and not built:

- Run the triggers early as a trial, and undo that if they wrote no event. Every deferred trigger would run twice, also one that calls a web service or takes a number from a sequence. That harms more programs than it helps.
- Set the constraints back to deferred from a trigger that fires first. The queue is in order of arrival, so that trigger would need a write at the start of each transaction, and `Attach` can come later.
- Leave the triggers to the commit always, and ask for their events afterwards. The connection has gone back to its pool by then, and the relay may have deleted the rows.
- Undo the fix for connectors-5. Each event of a deferred trigger would again give false violations, which takes only one trigger where this takes a chain of two.

**A wrong guess.** The first version skipped all functions in the schema `rove`. A role that is itself named `rove` creates its own functions there, as the tests' role does. Only rove's four that hold the word are skipped now.

**Mistakes in the fix,** which a tester of the fix found:

- The request to be called again came before the check of the transaction's id. Outside a transaction it came twice, and the Go client took it for "no events", so a commit after a `ROLLBACK` statement passed. It now comes with the usual, checked answer (`TestACommitOutsideItsTransactionFailsUnderAStatementTimeout`).
- The English word "emit" in any function's comment counted. It now takes `rove.emit` or a call.

**Cost.** Each commit scans `pg_trigger`, and the text of the program's functions too if there is a deferred trigger. The tester measured 6.6 ms for 500 functions of 1.4 KB that name no `rove.emit`, and 70 ms for 3,000. A plain search ahead of the pattern saved little, and was left out.
With both and a timeout, it takes one more round trip.
A first deferred trigger that is created after a repeatable-read transaction's snapshot is not seen by that transaction, whose event then follows no flow, as in `160ee38` (`TestADeferredTriggerThatIsNewerThanTheSnapshotIsLinkedToTheFlow`).

**Tests.** `TestDeferredTriggersOutlastTheStatementTimeout`, `TestDeferredTriggersThatCannotEmitWaitForTheCommit` and `TestADeferredTriggerThatHidesItsEventFailsTheCommit` each failed in both languages without the fix.
`TestDeferredTriggersKeepTheirOrderWhereSQLEmits` was expected to fail.

**Rerun.** Both of the tester's scripts hold.
