# RESET ALL takes the ticket from a transaction that the library has begun

This bug is open.

**Found by.** A tester of the clients, with random programs in all four languages. The same tester's [silent pass](follow-after-a-reset.md) is fixed, and now gives `inconclusive` in three of three runs.

**How it showed.** A token that was exported before the reset missed the later events, so its reader was falsely `violated`. In Go, Node.js and Python, an `Emit` after the reset failed with SQLSTATE 25000.
Java enters a new ticket and does not fail. Of its 100 random programs, 20 misjudged a token's reader. In one, a trigger's event from before the reset missed what the flow emitted between the reset and the commit. The other libraries give `inconclusive` there.

**Cause.** The reset clears `rove.flow`, and the flag whose lapse tells a driver that the transaction has ended. Later events get a new ticket or none, and the token names only the old one.
Java takes the lapse for a commit, and ends the old ticket's note at its next statement. We tried no fix for that.

**What we tried.** In Go, `Tx` entered the same ticket again right after a statement that read `RESET ALL`. That took eight lines. With pgx and with lib/pq, 100 random programs each then had no error and no wrong or unsure verdict, where both had stopped at error 25000.

**Why we left it out.** These reasons come from reading, and we ran none of them.

- It sees only a lone statement on the library's `Tx`. It misses a reset in a function, in a longer text or on the inner transaction, and Python reads no SQL at all.
- Node.js and Java take the flag's lapse as final, so each needs a way to take that back.
- After `Query`, the extra statement would meet open rows, which [has harmed transactions before](a-question-lost-its-transaction.md).
- An export after the reset would no longer be lossy, yet the reset has cleared the list of earlier events. A library of bb9736ec reads only that list, and would get a false violation.

The manual had said that such a transaction needs no step after a reset. It now says not to run one.

**Tests.** `TestATokenExportedBeforeAResetHasTheLaterEvents` and `TestABegunTransactionWritesEventsAfterAReset` are expected failures. So is `TestATriggerBeforeAResetFollowsTheFlowUpToTheCommit` in Java.
