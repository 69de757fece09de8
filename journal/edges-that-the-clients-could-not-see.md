# Edges that the clients could not see

This replaces the test for status 503, and what [tickets for transactions](tickets-for-transactions.md) says of unseen commits and of restarts.

**Problem.** Four expected-to-fail tests showed wrong verdicts in the clients, and reading the code showed three more. In each, two programs looked the same to the library, and only one had the edge.
For each we looked for a fact that tells them apart. Options were weighed on paper, unless a test is named. No cost was measured.

## A response that was replaced

An outer layer's answer has the same bytes as that of a service with no middleware. Status 503 was a guess: it missed every other status, and doubted every third party's outage.

**Chosen: the route's other answers.** An answer with no stamp is doubted, unless its route has answered below 500 and never with a stamp.

| option | why it lost |
|---|---|
| Doubt every answer with no stamp | Every call to a third party would be unsure. |
| Remember hosts | A gateway has routes of both kinds for as long as a roll-out lasts. |
| Take public hosts as uninstrumented | One's own service under a public name would lose an edge that the test for 503 kept. |
| Name each request, and have the middleware store a note under it | A note that has not arrived looks like none, so third parties would wait and then be unsure. |
| Have the middleware mark the keys | It can't see a layer that buffers, and its mark would race with the caller's event. |

A route's first answer stays ambiguous. Below 500 we take it as plain, which can lose an edge. From 500 on we doubt it, which is now needless for a first 500, 502 or 504 as well as a 503.
An outer layer's 401 or 429 on an instrumented route is doubted too, although no handler ran. An id with no digit makes each call a first one.

Doubt that comes to no flow reaches all the process's later work. So it needs a route that has told of an event, or one failed health check at the start would leave the process unsure for good.
The same doubt after a damaged token stays, since nothing tells a later `Fork` by the caller from one by other work.

## A commit that the library did not see

The gate was emptied at `Commit`, on trust. The invariant is now that **it is emptied only if the transaction was open after the last use of its probe.**

- **Attached.** A later `rove.emit_all` proves that at no cost, and so does a probe that nothing took. Otherwise the client reads `rove.flow` before the commit. Any failure leaves doubt, and the commit goes on.
- **`Begin`.** The client answers questions while the transaction is open, so it needs the state at any moment. pgx keeps PostgreSQL's status byte, which `Conn.Raw` reaches with no statement.
  `Raw` fails once `Close` has been called, so a goroutine now closes the connection at the wrapper's end, or within 10 ms of any other.

**What went wrong.** We expected pgx to refuse a query harmlessly while rows are open. `TestTheQuestionBeforeAnAttachedCommitHarmsNoDriver` showed the commit then failing with `conn busy`.
An empty query, which goes by the simple protocol, is refused with no harm, so one goes first. That is the second round trip.
lib/pq has a guard for open rows only from 1.12, so it is never asked. We first kept it out with a slice as the argument, but it takes those from 1.11. The argument is now a struct.
These steps depend on the drivers' error texts. If one changes, the result is doubt, and that test fails.

| option | why it lost |
|---|---|
| Never empty the gate | An event just before the commit, which is a real bug in a program, would be `violated` or unsure by a race. |
| Compare the commit's time with the client's | The bound on the clocks is a round trip, and so is the gap to be measured. |
| Give the program a `*sql.Tx` of a forwarding driver | It sees every statement, but `tx.Stmt` would refuse the pool's prepared statements. |

**We took the question out again.** Its code is in the commit "Empty a transaction's gate only if it is still open at the commit".
It broke the clients' first rule, that the commit is the driver's own: it added two round trips to correct programs' commits, could hold one back for a second in Node.js, and rested on error texts.
All that it bought was to narrow a bug that takes two commits of one transaction. What stays is the driver's own status, which costs nothing: pgx's under `Begin`, and `getTransactionStatus` in Node.js.

So a commit still passes unseen under Go's `Attach`, where a driver shows no status, and where a new transaction hides it.

## gRPC

`SetSendCompressor` refuses a wrapped `ServerTransportStream`, so none was used. Now gRPC's own functions get the real one, and a program gets a wrapper that stamps its header.
An outer interceptor's header still passes by. Stamping at the start would cover that, but would end gRPC's retries. Giving that interceptor a `PreparedMsg` could make it panic.

A dropped token was guessed from the message's size, which only `DialOptions` gave. The caller now wraps its codec, and reads the token itself, so the edge is carried.
That would override a codec that a later interceptor chooses, so such a caller keeps the guess, and is unsure if it has no size.

## A released client's upload

This stays open. With a stated length, the request has the bytes of an ordinary POST, and that library answers no question. The handler could watch whether the body comes late, but a proxy that buffers hides that.
Doubting all such requests would make every POST unsure during an upgrade.

## Restarts of PostgreSQL

An empty transaction leaves no trace, so a relay may call a ticket empty only if it has all the commits of that run. An unlogged table survives only a clean shutdown, which proves just that.
The relay lists the runs in one, and answers for the latest eight. From inside, recovery after a crash still looks like the start of a disk's snapshot whose original goes on.
So `TestATicketOutlivesItsRowsAndItsRelay`, which crashes the server, keeps its one `inconclusive`. `TestEveryTicketIsJudgedAfterCleanRestarts` demands `violated` after a clean restart.
