# A seal ties a transaction's events to their flow

This replaces how [a ticket](tickets-for-transactions.md) gets its events, and all of [the server reports a commit](the-server-reports-a-commit.md).

## The problem

A library set its flow in a local setting at the start of a transaction, and then had to know where that transaction ended. It read the program's SQL, watched the
connection for a reported setting, asked the server before some commits, and marked statements with a comment. Each way past those was a wrong verdict: a driver that hides its session,
`RESET ALL`, `COPY`, auto-commit, a pool that hands on an open transaction. Nine known issues were of that kind, and each fix had added a case in four languages.

`TestRandomTransactionsAreNeverMisjudged` runs 300 random transactions in each language against PostgreSQL, with resets, savepoints, chains and commits past the library.
With the libraries of `5a0151f3` it gave 29 false violations in Go, 22 in Node.js and 5 in Java, and 20, 27 and 32 transactions failed in Go, Node.js and asyncio. Now it gives none.
I wrote the test after the schema, and ran it on the old code afterwards.

## The invariant

**An event is tied to a flow only by a row that committed in the same transaction. Any other SQL event is sure only of its database's order.**

Just before its commit the library inserts a seal with the flow's token. Events and seals have their transaction's id, and the relay joins them. Nothing has to know where a transaction ends, since a seal in the wrong one joins nothing.
[The outbox's package](../internal/tools/outbox/doc.go) has the steps.

## Options

**Where the join runs.** These were weighed on paper.

- In the seal, by changing the earlier events' rows. Finding them needs a setting, which `RESET ALL` clears, or an index scan, which takes predicate locks and fails serializable transactions.
- In the relay, as an update before it sends. That puts a write before each event, and a batch must stop at the first row that has not had it.
- **Chosen: in the relay's read.** It depends only on committed rows, so any relay repeats it. Notes are made before a transaction's first row is deleted, and its seals go with its last.
- Logical decoding gives commit order, which a key's lock gives already, and has no flow.

**Whether to keep the entry.** With seals alone, a commit past the library is noticed only when a relay reads its events, and the flow's next event is usually judged before that. So the library still enters at the start, and its flows hold a probe.
The relay now answers a probe alone, so the client's note for it is gone. The price is that an event in an open transaction needs a relay, which the watch had spared.

**What an event with no seal may lack.**

- A program may act after it. Its type is announced as a connector's is, with the database as an ordered log.
- It may follow a program's event. The plan was to doubt it only for rules that seek a type which its database does not write. That is unsound for a type that programs emit too, and nothing shows which those are.
  So it gets a library's plain doubt. The missing event would be a library's, so that doubt may settle by default, and a key that only the database writes then has its recorded verdicts, 5 s late if they are violations. `rove.followed` ends both doubts.
- The mark is written with the row, and not added by the relay. Otherwise an old relay and a new one would send two texts for one identity.

**The service's name.** Reports take it from the source, and a key's numbers come from one row. Numbers for each service would need stand-ins for two sources when a key has been forgotten.
So a key takes a new source when it changes hands, and after 100 of them goes on as `db`.

## What went wrong

- **A failed seal harmed pgx.** A prototype had found it harmless with open rows, but its statement was new each time. A cached one overwrites the reader of the open rows, and the connection stays busy for good.
  `Begin` sends a text with no parameters and reads the count of rows. `Attach` has only a query, so it sends an empty one first.
- **Probes did not outlast a crash.** A flow keeps its probe after a rollback, and a database's name ends with a crash. `TestVerdictsMatchTheRowsThroughCrashes` lacked 17 and 44 verdicts.
  Probes now have a name without the server's start. A copy of a disk has that name too, so its relay would hide the original's unsealed commits, which the manual says.
- **An export in a read-only savepoint** kept only the probe, which a later seal cancelled. It is now lossy.
- A seal that fails in the database turns `COMMIT` into a rollback that some drivers take for success, so the libraries return its error.
- Giving each savepoint's ticket all of its transaction's events is quadratic. They refer to one shared note: 3,000 savepoints make 9,000 rows.

## Cost

Three cores of a machine at a load of 100 to 200, with PostgreSQL 15 and `fsync` off. These are the medians of three alternating runs of `BenchmarkTransaction` and `BenchmarkBacklog`, in µs. Single runs differed by up to twice.

| | one writer, before and after | eight writers |
|---|---|---|
| without rove | 153, 201 | 73, 76 |
| no event | 369, 713 | 140, 283 |
| a trigger | 810, 969 | 412, 562 |
| one key | 763, 1,212 | 458, 591 |
| the same key | 875, 1,086 | 870, 1,395 |

A relay took 36 µs an event before, and 49 and 73 in two runs after. So seals are slower. In the database a seal takes about 135 µs, of which 46 find the database's name.
A transaction that only reads now writes nothing and leaves no ticket.

The four libraries lost 1,534 lines, and the schema and relay gained 91. The transaction tests of `5a0151f3` ran with their own libraries on the new schema and relay. They passed, but for those whose plain SQL now has no flow, and one that counts the relay's connections.

## What was given up

A commit past the library used to leave its flow sure in some cases where the watch had seen it, and a trigger's event kept the flow's first token. Both are now unsure. So is a flow whose commit has open rows.
With pgx's cache, `DEALLOCATE ALL` inside an attached transaction fails its seal, as it fails any cached statement.

## Two runs that look the same

| bug | one run | the other | what is the same |
|---|---|---|---|
| A type's first unsealed event races its announcement. | SQL pays, and a program then ships. | The program ships unpaid. | All that the cluster has until a relay reads the row. Waiting for every relay before each violation would delay them all. Writing the type into `rove.unsealed` first avoids it. |
| A flow that only releases a savepoint is unsure of deferred triggers. | It emits after the outer commit. | It emits before that. | Every call of the library, and the rows. The deferred event exists before the flow's only in the first. |
