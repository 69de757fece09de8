# A commit waited a minute for a second connection

**Found by** a tester of [the fix for an ORM's flush](trigger-escapes-flow-under-an-orm.md), which caused it. No release has it.

**How it showed.** In a database with any trigger and any function that named `rove.emit`:

1. Programs that held a connection or a mutex past the commit stalled their whole pool for 60 s, and their flows were then inconclusive for all keys.
2. The commit of a savepoint took 5 s and marked its flow. In other databases, a later `rove.emit` failed the outer transaction.
3. After `SET LOCAL ROLE` from a login with no privileges, each commit took 5 s and marked its flow.

**Cause.** Each such commit asked the pool for its late events, as the login, whether or not it could have any. The setting that refuses events during a commit outlasted a savepoint.

**Fix.**

- The client asks only if the transaction holds a write lock on a table with a deferrable trigger. It asks in the transaction's role, and waits at most 5 s.
- Go's `Tx` asks on its own connection, as Node.js's `transaction` did. It keeps it with `COMMIT AND CHAIN`.
- Otherwise, an event of a flush inside the commit fails the transaction, with the advice to flush first.
- That refusal ends with the lock on the id of what is being committed, so it ends with a savepoint.

**Other ways,** which were not built.

- Undoing the whole fix would run deferred triggers early again, which [commits other data](early-deferred-triggers-change-the-commit.md) with no error. So would doing that under `Attach` alone.
- A `sql.Conn` for each `Tx` would leak when a program ends the inner `sql.Tx`, or its context ends.
- A question on the program's own connection after its commit could land in another request's transaction.

**Cost.** None of it was timed. In a database with a deferrable trigger, each commit that has written reads `pg_locks`. Under `Attach` and `TxEvents`, a commit writes a row of `rove.late` to learn its id, where triggers or savepoints may write events.
A Go driver that fakes transactions with savepoints would pass `COMMIT AND CHAIN` on as a real commit.

**Still open,** all under `Attach` and `TxEvents`, each with a test that is expected to fail:

- A flush's event is refused, where `160ee38` committed it with no flow (`TestATriggersEventInAFlushIsCommitted`).
- Where that row is spared, the refusal outlasts a savepoint until the client's next event (`TestAnEventMayFollowTheCommitOfASavepointWithNone`).
- It also holds for deferred triggers at a plain `COMMIT` after a savepoint's (`TestADeferredTriggerMayFollowTheCommitOfASavepoint`). Those can't be told from a flush's under an open savepoint, which a first version let pass unheard (`TestAFlushUnderAnOpenSavepointCommitsNoEventUnheard`).
- With a deferrable trigger, a full pool or a savepoint still marks the flow (`TestAttachFollowsADeferredTriggerWhileThePoolIsFull`, `TestAttachFollowsADeferredTriggerOfASavepoint`).

**Tests.** These failed without the fix: `TestACommitThatFiresNoDeferredTriggerNeedsNoOtherConnection`, `TestBeginFollowsADeferredTriggerWhileThePoolIsFull`, `TestEventsMayFollowTheCommitOfASavepoint`,
`TestALoginWithNoPrivilegesFollowsADeferredTrigger` and `TestATriggersEventInAFlushFailsWithAdvice`. The three tests that link a flush's events now queue a deferred trigger first, since only then is a flush linked.

**Rerun.** Each of the tester's programs that had stalled took under a second, with the right verdicts. MikroORM's commit fails with the advice, and gives 10 of 10 `satisfied` after a flush.
