# A transaction is a ticket, and its commit is the driver's own

This replaces "When the flow hears of an event", "Events from triggers" and "A commit with no answer" in [events in transactions](events-in-transactions.md).

## The problem

Only the database knows which events a transaction has, because of triggers and savepoints. So the clients asked just before the commit, changed the rows of triggers' events, predicted deferred
triggers from the catalog, refused events that came after the question, and asked again on another connection after a failure. Eight known issues came from that: failed commits, rows that were cut short,
a wait of 5 s on a full pool, two false violations and a silent pass. Each fix had added a case. Events can be written *during* the commit, so no question before it is the last.

## The design

The client names the transaction with a ticket at its start. `rove.emit` lists each event under it. After the commit the flow holds the ticket as a reference, and a relay gives the list as the note.
In the other direction, a trigger's event has the flow's token from the start, and a reference to a note with what the flow gained until the commit.

The invariant: **an ended ticket of this database that is neither in `rove.notes` nor in `rove.stored` had no events.** Rows leave the first table in the transaction that sets the bit in the second, once the cluster has stored them.
An advisory lock shows that a ticket has not ended.

## Options

All but the last section were weighed on paper.

**How the ticket gets in.**

- `SELECT rove.enter(...)` after `BEGIN`, as in the prototype. Any query takes the snapshot. `SET TRANSACTION ISOLATION LEVEL` then fails, which is the only way to choose a level in Node.js's `transaction`,
  `LOCK` comes too late under `REPEATABLE READ`, and a login that takes its role later has no privilege yet. It is kept for `Attach`, whose `Query` can only run a query.
- Entering before the first statement that is not `SET` or `LOCK`. That misses all that runs on the inner `*sql.Tx`.
- That query, then `COMMIT AND CHAIN` to give the snapshot back. Under a test driver that turns transactions into savepoints, it would commit the test's own.
- **Chosen: `SET LOCAL`.** It returns nothing, so the client makes the ticket, and asks the pool for the database's name once a second. Its text is always new, which fills `pg_stat_statements`.

**Who says that a transaction had no events.**

- The transaction's id as the call number, with relays storing ranges below the oldest running id. It needs a query, forces an id on transactions that only read, and needs an epoch, since a crash gives ids out again.
  The last second before each crash would be unsure.
- Keeping the notes in the database for as long as references live. That is 2.6 billion rows at 1,000 transactions a second.
- "Empty unless it is stored", as a new kind of reply. A note that had expired or was lost with its shard would pass for an empty one, so tickets would need a time.
- **Chosen: a bit for each ticket.** It needs no clock, and survives crashes. The table only grows, by a row for each 1,024 transactions of a process.
  A failover can lose commits with their bits, so the timeline is part of the database's name, and earlier empty transactions are then unsure.

**No question for the usual transaction.** This was wanted, and is not sound. A wrapper can't know that no trigger fired, or that no `ROLLBACK TO` took its own event back. A promise from the catalog was the old design's mistake.
What is spared: read-only transactions, flows that emit nothing afterwards, and a transaction after another in the same database, whose key lock already gives the order.

**Entering again when the flow grows.** The prototype did that, and made unseen growth unsure. But the events exist only from the commit, so all growth until then is sure, and a note can say so with no statement.
The token from the start stays in the row, so that the note is usually empty, and a sure match still decides if the process dies.

**A reference from the start of the transaction,** in case the program commits unseen. Each call inside a transaction would cost a question and have a token that released peers read as lossy, and a plain event there would be
unsure or not by a race with the commit. So the wrappers look for `COMMIT` in the statements that they pass on. A commit on the inner transaction stays forbidden, as it always was, and is not detected.

**Savepoints under `Attach`.** Its commit may only release one. The `xmin` of a probe row gives the savepoint's id, and that id's lock ends with it, so triggers' events inside it are sure. The transaction's other events are "maybe", by a second ticket.
All of a transaction's later tickets share one advisory lock, or a batch with a savepoint for each item would fill the lock table.

## Measured

Three cores of a machine at a load of 60 to 100, with PostgreSQL 15.

`BenchmarkTransaction`, medians of three alternating runs. Single runs differed by up to 2.3 times, so this shows no more than that the two are of one size.

| | one writer, before and after (ms) | eight writers (a second) |
|---|---|---|
| without rove | 1.4, 1.4 | 2,600, 3,400 |
| no event | 2.0, 1.9 | 2,600, 2,500 |
| a trigger | 2.4, 3.1 | 1,600, 1,400 |
| one key | 2.4, 4.1 | 1,500, 1,500 |
| three keys | 3.1, 4.6 | 1,200, 1,200 |
| the same key | 2.9, 3.2 | 480, 610 |

One writer looked slower, so a small program took the kinds in turn, with `fsync` off and no cluster. These are medians of five runs of 1,500, as multiples of a bare transaction in the same run, which took 170 to 360 µs.

| | before | after |
|---|---|---|
| no event | 1.57 | 1.18 |
| `Emit` | 3.6 | 2.9 |
| a trigger | 2.9 | 2.7 |

In the database, `rove.enter` takes 70 µs, and the token that `rove.emit` returns 20 to 30 µs of its 115.

`BenchmarkNodes` gives the nodes' CPU for a parcel with four plain events and a transaction, against `bb9736ec`. The first series is from before the nodes gathered and shared their questions.

| the transaction | first series, four runs (µs) | second, three runs |
|---|---|---|
| is last | 1,552, 1,587 | 1,538, 1,608 |
| has an event, and events follow | 1,620, 1,695 | 1,658, 1,636 |
| has a trigger's | 1,540, 1,738 | 1,598, 1,638 |
| has none | 1,516, 1,548 | 1,548, 1,469 |

**What went wrong.** At first each event read every note for itself. 300 events behind one bulk transaction took up to 43 s, and a job of 5,000 transactions in one flow had no verdict after three minutes.
With "Let the events that hold one reference share its final note", a job of 3,000 was judged within a second of its end. It ran in 28 s, against 15 s before, mostly since each transaction narrows the flow's whole token.

**Planted bugs.** The tests fail with no wait for the lock, no timeline in the name, no probe, or tickets left in the client's note. The last of these and a relay that ignores the bit passed at first, so cases were added for both.

**Released clients.** The transaction tests of `160ee38` and `bb9736ec` ran with their own clients on the new schema, relay and nodes. They passed, but for those that expect a `*` after a lost context, which is now only unsure.

## Size

The clients' part went from 1,012 lines to 951. But the relay grew from 747 to 1,372, and the SQL from 508 to 708, of which 182 serve only released clients. So there is more code in all, and less to write for each language.

## What is left

- A pool that is pointed at another live database gives the old name for up to a second, and the old relay would call those transactions empty.
- A disk's copy that serves beside its original has the same name, unless the operator changes it.
- `pg_control_system` and its like may be closed on a managed service. Only PostgreSQL 15 was tried.
