# A lost transaction that had deleted a key was taken for committed

**Found by** a tester of the clients. It came from [an earlier fix](unanswered-commit-deleted-key.md), and `160ee38` does not have it.

**How it showed.** A transaction wrote an event and deleted its row of `rove.keys`. Its backend was killed during the commit, and PostgreSQL gave its id to another transaction.
The flow followed the lost event, whose identity then went to a later `paid`, so 6 of 6 unpaid releases were `satisfied`.

**Cause.** After a deletion, `rove.outcome` trusted the status of the id alone.

**Fix.** If any event's source is still in its key's row, and stops short of that event, the whole transaction counts as lost.
If all its sources were new, no row can tell. They are random and never used again, so the flow is then inconclusive.
The case in which [the number too goes to another transaction](outbox-reuses-identity.md) before the client asks stays undetected (`TestTheOutcomeOfALostTransactionWhoseIDAndNumberAreUsedAgain`). No fix was tried.

**Cost.** None.

**Test.** `TestTheOutcomeOfALostTransactionThatDeletedAKey` failed without the fix.

**Rerun.** The tester's script gave 6 of 6 `violated`, which is right.
