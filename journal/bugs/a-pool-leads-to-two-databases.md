# A pool leads to two databases

This replaces what [an ORM commits unseen](an-orm-commits-unseen.md) says of a pool that moves. It also says why four other wrong verdicts stayed. [Three were later fixed](a-session-names-its-server.md).

**Problem.** Go kept a database's name for each pool. After a change in the DNS, a pool has connections to both databases for as long as the old ones live, and not only for a second.
A ticket could then name one database while its transaction ran in the other. The first one's relay said that it had no events, and a paid order's shipping was violated.

**Options.** Only the last was built.

- A query in the transaction returns the name. That is right behind a pooler too, but it takes the snapshot, so `SET TRANSACTION` fails and `LOCK` comes too late.
- That query, and then `COMMIT AND CHAIN`. It would commit a test driver's outer transaction, and lose what a wrapping driver has set locally, such as a tenant.
- `SHOW` takes no snapshot, but a new session has no setting that tells a copy from its original.
- `rove.emit` refuses a ticket of another database. That fails correct transactions at each failover.
- **Chosen: the name is kept for each connection,** as in Node.js. `Begin` takes a `sql.Conn`, and passes over stale ones itself.
  A goroutine waits in `Conn.Close`, so the pool gets the connection back even after a cancellation or a commit on the inner transaction.

**Cost.** Each transaction has a goroutine, and each busy connection asks for the name once a second. Neither was measured.
A connection that fails at the transaction's end, or is rolled back by a cancellation, returns to the pool where `database/sql` might have closed it. The driver rejects it at its next use if it is broken. That was tested with pgx alone.

**What stays.**

- **A pooler that moves.** The client sees one connection, so only the first two options would help.
- **A copy of a disk.** From inside, its start looks like a restart after a crash. The server's start time in the name would tell them apart, but then every restart would make the flows unsure that follow an earlier transaction with no events.
  An address depends on how a client connects, and a port or a directory is usually the same on both machines.
- **A commit on the inner `*sql.Tx`.** `Conn.Close` returns only a moment after it, so an event can come between. `Tx.Stmt` shows at once whether a transaction is over, but each `Emit` would have to call it,
  and it allocates and takes a lock that can wait for a running statement.
- **A program's own `COMMIT` before an empty one.** Only a statement at the commit could tell that from one commit. Doubting all events between `Attach` and `Commit` would mark correct programs.
