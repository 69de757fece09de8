# Events in database transactions

**Problem.** The first recipe emitted an event, stored its token in the row, and then committed. An outside check rolled back 3% of
its transactions and got 33 false violations in 500 orders, and six stuck orders that were `satisfied`. Emitting after the commit gave
21 false violations. No order of two writes to two systems is right, so the event has to be part of the transaction.
Options were weighed on paper, except where a figure is given.

## Who numbers the events

- The client, as for `Emit`. A rollback then leaves a gap, which only a notice can fill, and a killed process sends none.
- A new source for each transaction. There is no gap, but a key's transactions still need a shared row to find each other, and each costs the monitor a source.
- The business row's version. That works, but asks every table for a column, and a key need not be one row.
- **Chosen: a row for each key in `rove.keys`.** Its lock makes the order of numbers the order of commits, and a rollback gives the number back.
  The cost is that one key's transactions take turns: 600 a second on one key, against 2,200 on separate keys.

The source is random for each row. With a fixed name, a second database or a row that was deleted would start again at 1, and an event with
the same content would pass as a repeat, in silence.

The logic is in SQL functions, so the two clients share it, triggers can use it, and a driver has only to pass one text and return one.

## When the flow hears of an event

A number that was rolled back goes to the next event. A flow that had heard of it would wait for ever, or follow the wrong event. So flows
hear only after the commit, and just before it the client asks which events stand. That costs one round trip.

- The client could track savepoints itself, but programs and ORMs issue them as plain SQL.
- Reading the outbox back needs another index, and takes predicate locks under `SERIALIZABLE`.
- **Chosen: a list in transaction-local settings,** which PostgreSQL rolls back with each savepoint. It is cut into pages of 100, since each addition copies a setting.

At first the client skipped that question if it had written nothing. A flow then missed the events of triggers, so now it always asks.

## Events from triggers

The flow followed a trigger's event, but the event did not follow the flow, so `cleared` in a request and `paid` from its trigger gave a false violation.
Putting the flow in a setting at `BEGIN` would cost every transaction a round trip, and miss what the flow hears afterwards. So just before the commit the client fills in the
`after` of the rows that have none, and only if there is something to fill in. That order is true, since the events exist only from the commit.
It finds the rows by `ctid`, with sequential scans turned off, because a scan takes predicate locks under `SERIALIZABLE`. The price is that services need `SELECT` and `UPDATE` on the outbox.
A deferred trigger fires after that call. Firing it early with `SET CONSTRAINTS` would change when the program's own constraints fail, so it stays unlinked.

## A commit with no answer

Treating it as a rollback gave a false violation in `TestACommitWithNoAnswer`, in both cases where the commit had in fact gone through. Treating
it as a success would follow events that may not exist. So the client asks on another connection. The transaction's status alone is not enough, since a crash can
give its id out again, and the key's counter alone is not either, since another event can take the number. The answer needs both.
With no answer in 5 s, those keys follow `lost-context`.

With `synchronous_commit = off`, a crash took back 16 of 20 events that were already visible to a relay. `rove.emit` now raises the setting for its transaction.

## The relay

- `FOR UPDATE SKIP LOCKED` is the usual way to share a queue. But a relay that freezes holds its rows while others send their successors,
  which become inconclusive after the pending timeout. A leader's lock has the same fault.
- **Chosen: no claims at all.** Every relay sends the oldest rows, and repeats are harmless. Two relays are no faster than one (17,900 against 19,000 events a second).
- `LISTEN` would save the poll of 20 ms, but `NOTIFY` takes a global lock at each commit, and `LISTEN` does not work through a transaction pooler.
- The client could also send its events itself after the commit, so that a plain `Emit` never waits for a relay. That doubles the cluster's load
  to cover the case where all relays are down for 30 s, which gives no wrong verdict. It was not built.

The first relay used `POST /v1/events`, which has one answer for a whole body. With both holders of a fifth of the shards killed, all of 10,000 rows stayed
in the outbox for over 25 s. Over a stream, which answers each event, only 1,953 stayed. The first two tries at that experiment showed no difference,
because the two nodes that were killed held no shard together. On a backlog the POST relay gave 23,300 events a second and the stream 19,000, on a machine
whose other load differed too much to rank them.

## Cost

Medians of three runs of `BenchmarkTransaction`, on a 32-core machine that other work kept busy. The first series is from before the last change to `rove.pending`.

| load average | one writer: no event, one key, three keys (ms) | eight writers: the same, and one shared key (a second) |
|---|---|---|
| 26 to 41 | 1.8, 3.0, 2.9 | 4,900, 2,200, 2,200, 600 |
| 32 to 45 | 2.7, 6.6, 5.6 | 2,300, 1,400, 1,100, 330 |
| 40 to 91 | 4.7, 7.8, 8.0 | 1,100, 1,000, 1,200, 310 |

Three keys cost about what one does, which suggests that the two round trips are most of it.

## How it is tested

`go test ./clients` runs one set of transactions through a Go service and a Node.js one. In the crash test the rows are the oracle: services and relays are killed ten times,
one relay is frozen, PostgreSQL crashes twice and a node is killed. One run had 3,619 orders through Go and 1,651 through Node.js, and exactly the 9,662 verdicts that the rows call for.
With `Emit` before the commit put back in the Go service, `TestEventsExistExactlyIfTheyCommit` fails with false verdicts in both directions.

## What stays with the user

Nothing tells the client which rows a program has read. Code that reads a row and then emits outside a transaction must call `Follow`, as it must carry a token
across a queue. For the same reason a process's plain events and its transactions are ordered only by the flow. A silent event in the process's own source after
each commit would link them, but every key would then be inconclusive whenever the relays are late.
