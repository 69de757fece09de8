# After a crash of PostgreSQL, a flow followed a lost event of a new key

**Found by** a tester of [the fix for an ORM's flush](trigger-escapes-flow-under-an-orm.md), which caused it. No release has it.

**How it showed.** PostgreSQL crashed during a commit and gave its id out again. Up to 5 of 6 such flows were `inconclusive`.

**Cause.** Each commit under `Attach` or `TxEvents` said that it had deleted keys, in case it yet would. `rove.outcome` must then trust the id.

**Fix.** Only a real deletion says so. One by a deferred trigger notes the transaction's events in `rove.late`, whose ticket no crash gives out again.

**Cost.** Such a deletion writes a row for each event of its transaction.

**Tests.** `TestACommitClaimsNoDeletionThatItHasNotMade` failed without the fix. `TestACommitWithNoAnswerWhoseDeferredTriggerDeletedItsKey` keeps what the claim was for.

**Rerun.** The tester's script gave 0 of 6.
