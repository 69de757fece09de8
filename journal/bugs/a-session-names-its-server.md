# A session names its server

This replaces the choice and "What stays" in [a pool leads to two databases](a-pool-leads-to-two-databases.md), and "Left" in [an ORM commits unseen](an-orm-commits-unseen.md). The options that lost were weighed on paper.
The way of reading the name, and the tokens that leave a transaction, have since changed: see [a session keeps its mark](a-session-keeps-its-mark.md).

## A pooler that moves, and a copy of a disk

**Problem.** A relay calls a ticket empty if it has the database's name and left no rows. That was wrong whenever the transaction had run elsewhere under that name, and gave false violations.

**Invariant.** A relay calls a transaction empty only if that transaction's own session named the very run of the server that the relay reads.

- **The name has the server's start time.** So a copy needs no step by the operator.
- **The name is read inside the transaction.** A query would take the snapshot, and `SHOW` had been dismissed because a new session has no setting that tells servers apart. But the client can leave one, and a session never changes its server.
  A session with no name fails the `SHOW`. The transaction has nothing of the program's yet, so the client rolls back, names a session in a transaction of its own, and begins again. All that uses the driver's own calls.
  After 16 tries it keeps the transaction that ran the query, so a pooler that resets every session still gets right verdicts.
- **A transaction that the program begins on the wrapper,** after its own `COMMIT`, can't be begun again. A savepoint defines the setting there, so that `SHOW` can't fail, and any other name makes the flow lossy.

**Cost.** One more round trip for each transaction, which was not timed. After a restart, a flow that follows an earlier transaction with no events is unsure, as it already was after a failover.
That can't be avoided: a restarted server and a copy have the same disk, and the copy must not speak for what its original went on to do. Transactions with events keep their edges.

**Options that lost.**

- Asking for the name again after the commit. A pooler that moves there and back, or balances between copies, passes that.
- A query before the program's first statement that takes a snapshot. It misses a program that gives the inner `*sql.Tx` to generated code.
- `NOTIFY` as proof that the transaction ran here. It takes a lock that all commits share, and is lost while no relay listens.

## A commit on the inner `*sql.Tx`

The flows hold a reference to a gate from `Begin` on. `Tx.Stmt` tells whether the transaction is over, and the client now calls it when a node asks, so `Emit` never does.
A question comes after its event, so "still open" proves that the event came first. The wrapper's own end empties the gate if the transaction was open until then. Otherwise the gate has the ticket, and the event is unsure for its keys.

The cost is a question to the client for each event within a transaction, with no relay. A token that leaves meanwhile has a reference, as it already had after the commit.

- Calling `Tx.Stmt` in `Emit` would give a sure edge. But it waits while a cancellation rolls back, which waits for rows that the emitting goroutine may hold.
- A context can see `database/sql` let go of it, by a call of `Done`. Nothing promises that, and drivers call `Done` too.
- The probe of `Attach` needs a relay, and could never be final, since `Begin` takes no lock.

## Checks

The tests run on PostgreSQL 15 and PgBouncer 1.18. They failed for each of three planted bugs: no start time in the name, no check of a later transaction's name, and a gate that never sees the inner commit.

## What stays: an unseen commit before an empty one

Take "write, emit, `Commit` with a function that commits" and "write, `COMMIT`, emit, `Commit` with a function that does nothing". The library gets the same calls with the same results, and the database gets the same statements.
The first must be judged with no edge, and the second must not. So no design can be right in both unless it adds an observation between the event and the commit. A `COMMIT` statement on the inner `*sql.Tx` is the same case.

- **A statement before the commit,** such as `SHOW rove.flow` if the flow has emitted since `Attach`, would be exact. But statements there are what [failed correct programs' commits](../tickets-for-transactions.md) when rows were open, and the commit is promised to be the driver's own.
- **Holding the commit until a relay has looked** makes the program wait for the cluster.
- **Comparing clocks** is only as exact as a round trip, so a correct event just before its commit would be unsure by chance.
