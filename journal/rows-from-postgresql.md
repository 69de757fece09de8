# Rows from PostgreSQL

A service that can't be changed still has a database. A trigger that called `rove.emit` cut its inserts from 9,400 a second to 2,200, failed a write with a null key, and added a deadlock. Its events counted as sure, so `require` violated 100 of 100 healthy invoices.
`rove connect` now reads the database's log instead, with `pgoutput` and pgx's `pglogrepl`.

## The invariant

A slot is confirmed only up to a cursor that the cluster has stored, and a cursor passes only acknowledged rows. So a slot that is ahead of its cursor has lost rows, whether it was dropped, advanced or invalidated, or the cluster was restored. That one comparison finds all four.

An event's source is `SLOT.ID/0#`, its commit's position, and its row's number in the transaction. That has the form of a Kafka record's, so order, gates, ages and repeats needed no new code in the nodes. Gates, `starts`, the loop over a record's items, dating and the storing of cursors moved out of the Kafka source.

The oracle is a table of counters that the random transactions keep under their own locks. Each row says how many events its key has had, and a rule counts them. The test has savepoints, rollbacks, commits that overtake each other and asynchronous ones, while it kills and freezes connectors and nodes and crashes the server.

Seven bugs were planted by hand. The tests found six: confirming before acknowledgement, sending a key's rows at once, one number for all rows, no check of a restored log, dating by arrival, and no doubt towards other sources.
They missed a roll call that is answered without waiting for the log, because they only had a connector that was down. One test now freezes the server's sending process under a live connector.

## Choices

These were weighed on paper.

| question | chosen | what lost, and why |
|---|---|---|
| A row's identity | its commit and number | The row's own position is not in commit order. A dense `seq` for each key in a transaction needs a table of a million keys. The number depends on the publication, so a slot keeps its own. |
| Large transactions | protocol 1, in which the server keeps them until their commit | Streaming would move that store, and the undoing of savepoints, to the connector. No row may be sent before its commit anyway. |
| An unchanged large value | absent, or taken from the old row | Reading the table needs a right, and gives a later value, so a repeat would be a conflict. |
| A null key | a reject | In Kafka any key that fails is a break. A nullable column is ordinary, and would have made every key unsure for 30 days. A column that is absent still is one. |
| A first start | a break, unless the tables have never had a row | With no break, an invoice that was approved the day before is violated. The tables' sizes and counters need no right. |
| A row's age | the commit's time, moved by the offset of the server's clock in the quickest of ten queries | The stream's own clock field is stale by however long the socket was full. |
| An entity with no rules | it holds up the source | Kafka lets it fall behind, but a slot is one stream, and holds the log for its slowest reader in any case. |

## A row is unsure towards other sources

The first guess was that Kafka's `order: log` already gave this. It does not: a record can carry a token, so its past counts as exact, and `paid` requiring a library's `captured` was violated on healthy invoices.
A row has no token. It is now unsure for just the rules that look for a type which its database is not known to give. Making rows unsure for all rules would have lost the violations that the source exists to find.

That needs the types. Refusing an item with no `types` would be exact, but the plainest mapping is `type: new.status`. So the connector announces each type when it first sees it. Until then a rule that looks for it is `unsure`, which is the safe side.

## Telling a crash from a restore

A slot's position is saved only at checkpoints, so after either it stands behind the cursor. If the restored log has grown past the cursor again, no position shows the difference.
So the reader always starts where the slot stands, sends nothing up to the cursor, and compares the last commit there with the cursor's, by position and time. Nothing is confirmed before that holds.

A new timeline is no break if it forked after the last commit that was sent. A killed connector leaves that unknown, unless the slot waits for the standbys. That case is tested on PostgreSQL 18, and skipped on the 15 that CI has.

## What can harm the database

- A server that shuts down waits until its streams have confirmed everything, which they can't while the cluster is down. The connector leaves as soon as its other connection is closed.
- `synchronous_standby_names = '*'` takes a logical reader for a standby, so commits would wait for rove. The start refuses that.
- An idle publication would hold the log for ever, so the cursor also follows the server's keepalives.

## Speed

`BenchmarkRows` works off a million rows of five columns, on keys with about five rows each, and checks every verdict. The server, three nodes and the connector shared 32 quiet cores. Each cell has three alternating runs, in rows a second, with the connector's start and the server's decoding.

| transactions | each batch sent at once | 2 ms between small batches |
|---|---|---|
| of one row | 47,700, 62,700, 64,400 | 47,100, 57,700, 61,800 |
| one of a million | 59,300, 60,700, 62,100 | 53,300, 56,900, 59,600 |
| of ten, with 0.1% on one key | 66,500, 68,100, 69,400 | 63,500, 64,500, 71,000 |

The pause was meant to spare writes to the node. It gained nothing and is gone; it was a `time.Sleep` at the end of `flush`. The aim of 50,000 is met in the median of each case, and missed in one run of nine.

A row costs about 16 µs of the connector's CPU. A profile on a busy machine was flat: 35% in CEL for two items, 16% in the sender, 12% in the collector, 9% in the library's decoding and 4% in making JSON. Nothing was tuned. Mapping on several cores would be the next step.

The connector's peak memory was 217 MiB for a transaction of a million rows and for one of two million, in one run each on a busy machine, where the cluster was the slower and the sender's queue was full. The first figure was 1 GB, and wrong: a child's `ru_maxrss` includes the test process that it was forked from.

## Open

- A restore with no new timeline goes unseen if the copy was taken within the last second that a killed connector had sent. A tester showed that, and got the same verdicts as with the break, since every row of the restored log is still read. A crash of server and connector leaves the same picture, so a break there would cost each such crash 30 days of doubt.
- A table that is [briefly unlogged](bugs/tables-came-and-went-unseen.md) goes unseen.
- A busy key takes one row for each round trip, as in Kafka.
