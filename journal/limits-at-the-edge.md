# Three wrong verdicts at the edge that no system avoids

Each has two runs that give the cluster and every library the same input until a verdict is due, and that need different verdicts.
So a system must be wrong in one, or give up both. Giving up is what [a doubt that settles](settling-doubt.md) does, and it ended [seven other entries](#what-was-fixed-instead).
It has a price: a race with the doubted event is `unordered` and no longer `violated`. These three stay because the second run is everyday use, so all such races would go unreported.

A second reader agreed to all three, and they are on [the page of promises](../docs/concepts/promises.md#order).

The rule is always that a release requires a payment.

## A type's very first SQL event with no seal

| run | what happens | right verdict |
|---|---|---|
| A | A program pays with plain SQL, of a type that SQL has never written with no seal, and then releases. | not `violated` |
| B | It releases, and nobody pays. | `violated` |

No library is called for the payment, and a database sends nothing unless a relay asks. So until a relay reads the row, the runs are the same, and a relay may be down or not yet started for any length of time.
Any type of any entity can be the next first one. So a system that is right in A must hold back every violation in the cluster until every database has been heard, even one of which it has never heard.
For the databases that it knows it could do that. Then no violation would be reported while one relay is down, also among services that use no database, and each would wait for a roll call.

The writer could instead wait in its commit until the cluster knows the type. That makes a database's writes depend on rove, which the outbox exists to avoid.

It is [the limit of a connector that has never started](bugs/event-before-a-connector-misleads.md), and has the same cure: name the type first, in `rove.unsealed`.

## A public host whose first response is replaced

| run | what happens | right verdict |
|---|---|---|
| A | A handler pays. A layer outside its middleware answers 200 in its place, and the caller releases. | not `violated` |
| B | A third party answers 200, and the caller releases. Another flow pays meanwhile, as a race. | `violated` |

The caller gets the same bytes, and has never had others from that host. Only the handler's process knows the difference, and it may be cut off for any length of time, or [never have reached a node](edges-that-no-design-can-see.md#the-proof).
So a system that is right in A can't report B, which is any race after any call to a third party. The statuses 502, 503 and 504, private hosts, and hosts that have once shown a token are doubted already.

Doubting only each host's first answer would pass the test. But the second can be replaced as well, and a short program makes only first calls.

## A continuation of a shared future in Java

| run | what happens | right verdict |
|---|---|---|
| A | Flow 1 has heard of the payment, and adds a continuation that releases. Flow 2, which has heard of an earlier step, completes the future. | not `violated` |
| B | Flow 2 adds the continuation and completes the future. Flow 1 races with it. | `violated` |

Adding a continuation calls nothing outside the JDK, and leaves no trace of its thread. The continuation then runs with the same stack in both runs.
B is every chain of futures on a key that two requests of one process have had. The same two runs, with the payment in the continuation and the release behind flow 1's next call, show that flow 1 can't know of the continuation's events.

A library can tell that it runs in some continuation, by its stack. So it doubts a key that the completing flow lacks and another flow has had, with or without an executor, and ordinary chains rarely pay for that.
An agent that rewrites the JDK's classes could see more. That is instrumenting a channel, as `Flow.bind` does.

## What was fixed instead

| entry | what the earlier argument had missed |
|---|---|
| [A slow producer, and growth under any partitioner](bugs/partitions-added-before-the-first-start.md) | The other partition's record reaches the cluster before the roll call ends. |
| [A kill between two commits](bugs/kill-between-commits-hid-a-loss.md) | A topic's settings say whether an election can lose records. |
| [An id in another partition](bugs/a-record-with-an-id-follows-later-ones.md) | The monitor has both. |
| [A send on another call's stream](bugs/a-send-on-another-calls-stream.md) | A stack trace names the goroutine and its parent. |
| [A pool with its own loop](bugs/a-python-pools-owner-took-itself-for-a-worker.md) | The process's own object says what it was started for. |
| [An abandoned generator](bugs/abandoned-generator-kept-its-flow.md) | A weak reference can be looked at when the flow is used, with no callback. |

A fence for mappings would have ended none of them. [Promises](mappings-and-offsets.md#promises) already bind records to mappings, and these entries are about partitions and leaders.
