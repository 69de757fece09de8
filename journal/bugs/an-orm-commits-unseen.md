# An ORM commits unseen

This replaces "A reference from the start of the transaction" in [tickets](../tickets-for-transactions.md), for `Attach` and `TxEvents`.

**Problem.** GORM, Knex and Sequelize commit when the program's closure returns, so there is no commit to hand to the library. A program that attached, wrote and returned got a false violation and a silent pass for each order that it paid.
So did one that committed the inner `*sql.Tx` and deferred the wrapper's `Rollback`. In all, 360 such transactions gave 528 wrong verdicts.

**Options.** The faults of the first three were found on paper.

- The flow holds the ticket, unread, from `Attach` on ("Make a flow unsure of an attached transaction until its commit is seen"). No verdict is then wrong.
  But an event just before a proper commit is mostly asked about after it, so a correct program that calls a service about the same order would be unsure.
- The client answers first, and points to the relay while the transaction is open. A commit between the two answers still marks a correct program.
- A context whose `AfterFunc` sees `database/sql` release it, for `Begin`. A cancellation would reach the transaction a moment later, so a cancelled one could commit.
- **Chosen: the relay first, and the client second.** The flow holds a probe, which is empty until the commit shows in the database, and then points to a gate in the client. By then the client knows whether the commit was its own.

A rollback needs no call, so a flow holds at most eight live probes, and older ones become plain references. `Rollback` gives the ticket to the flow if the transaction was over.

**Result.** In the same run, none of the verdicts of 357 transactions was wrong. Another 1,320 were committed properly, each within about 15 ms of a plain event on its key, and none was unsure. The probe's cost in CPU was not measured.

**Left.** `Begin` has no probe. It takes no lock at its start, so a relay could never call the answer final, and every call in every transaction would pay for a commit that the manual forbids.
A `COMMIT` of the program's, followed by a successful one through the library, looks like one commit unless the library runs a statement there.

A pool that moves to another database keeps the old name for a second. Node.js now keeps the name by connection. `database/sql` shows no connection inside a transaction, and `DB.Conn` would lose its retry of a stale one. [Go later did the same](a-pool-leads-to-two-databases.md).

A new source after every 10,000 events would bound a forgotten key's stand-ins, but a key with 100 events a second would pass 1,000 sources in about a day.

The client's own time for 3,000 transactions in one flow, with no database, was 10.1 s. Merging sorted clocks in one pass made it 5.6 to 5.8 s. In Node.js 1,000 took 12.2 s, and 5.7 s once names were compared with no buffers, short lists searched with no map, and large tokens not encoded in vain.
These are single runs on a busy machine. The time still grows with the square, since each ticket is joined to every key's clock.
