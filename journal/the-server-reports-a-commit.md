# The server reports a transaction's end

This replaces "A commit that the library did not see" in [edges that the clients could not see](edges-that-the-clients-could-not-see.md), and what the [Python](the-python-client.md) and [Java](java-client.md) entries say of commits.

## The problem

A program can commit where no wrapper sees it. An event that it then emits follows the transaction, and four expected-to-fail tests showed it judged as if it did not.
Three clients read the driver's status byte, which says that *a* transaction is open, and not which. Java's read nothing.

Reading the code showed two more wrong verdicts of this kind. A rollback through the wrapper threw away the ticket of a transaction that had committed.
And in Go, Node.js and Java the wrapper's commit made a trigger's event follow all that its flow had by then, even if the true commit had come earlier. That invents an edge.

## The design

We wanted something that belongs to one transaction, and whose end reaches the driver unasked. PostgreSQL has that: it reports some settings whenever they change, and a `SET LOCAL` lapses with its transaction.
So a ticket turns `default_transaction_read_only` on, in the round trip that it already makes. That setting is read only when a transaction begins, and by then it has lapsed.

The invariant: **the report comes with the answer to the commit, so the library can know of a commit as soon as the program can.**
Each client reduces its driver to one of three states, and treats them alike.

| state | an event or token gets | the library's commit |
|---|---|---|
| open | nothing | is the true one |
| over | the unread ticket, which makes the transaction's keys unsure | adds nothing sure to triggers' events |
| hidden | a probe, which a relay answers | is taken on trust, if it succeeds and no relay has seen an earlier one |

A client counts a flag as shown only if it has seen its own entry turn it on. So an old server, a pooler that drops reports and a session that is read-only by default all count as hidden, with no test for any of them.

| setting | why it lost |
|---|---|
| `application_name` | It could name the ticket, and PostgreSQL 13 reports it. But it shows in logs and in `pg_stat_activity`. |
| `TimeZone`, `DateStyle` and their like | They change results. |
| one of rove's own | Only C code can have a setting reported. |

The flag is one bit, so the next transaction's ticket could hide its lapse. Each client therefore looks before it enters another ticket. Node.js hears every report, and needs no look.

## Why the hidden case can't be closed

Take `Attach` with a function that commits nothing, as for an ORM. One program emits, calls `Commit`, and then its ORM commits. Another commits, emits, and calls `Commit`.
The library gets the same calls, and the database the same statements. Unless a relay happens to look in between, only time tells them apart. These options were weighed on paper.

| option | why it lost |
|---|---|
| A deferred trigger records the transaction's id, or the statement that commits | They are the same in both programs. |
| It records the time, which `rove.enter` has tied to the client's clock | That proves an event early only if it precedes the commit by more than the entry took to arrive. A correct program would be unsure by a race, and so would its triggers' events. |
| The same, and the commit waits until a round trip has passed since the flow's last event | That is sound and always decides, for any driver, if the server's clock does not jump. But it holds a commit back. |
| The time is used only to prove that the commit came first | It marks no correct program, and would catch most others. But it is one more guess, and costs every transaction a trigger. |
| Doubt whatever no relay or later statement has shown to be early | Every call from within an ORM's transaction would be unsure by a race. |
| Reach pgx's connection under `Attach`, with an argument that rewrites its query | After an unseen commit a pool has that connection again. Reading its map of settings could then end the process. |

So Go's `Attach` stays hidden. It now notices a `*sql.Tx` that is done, which is the likely mistake: a deferred, empty `Commit`.
`Begin` with a hidden driver, such as lib/pq, took the transaction for open, and now uses probes. Such a transaction has no lock until its first event, so a relay can't call its answer final.
The flows therefore hold a note of the client's that has the probe, and that note ends empty. The price is a reference in each token that leaves such a transaction.

## What went wrong

- libpq frees its record of a setting when that changes, and psycopg lets other threads run meanwhile. So Python looks only if it gets the connection's lock at once, and else counts the state as hidden.
- A failed statement also ends the flag, since PostgreSQL aborts at once. That can't be told from a commit and a failure in the next transaction, so a flow now holds the ticket of a failed transaction too.
- Python's `attach` at first did not ask for the flag. It fell back to probes, and three tests failed, two of them with a false violation.
- The kit's new test passed on PostgreSQL 15, and then showed an invented edge on 18 and 13, by a race. A relay had seen the hidden commit and sent a question to the gate, and yet the client took its own later commit on trust.
  Such a question now ends the hidden state.

No cost was measured. The kit's test was run on PostgreSQL 13, 15 and 18, and two clients behind PgBouncer 1.18. On 13 a second commit passes for the first, as expected. In the kit, a proxy that hides the report stands in for that release.
