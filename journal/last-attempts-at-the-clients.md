# Last attempts at the clients

These bugs had a test or a line in the manual, but no attempt. Each got a short one, and none of the code was kept. Runs on real processes had three nodes on one busy machine, and the rule that a release requires a payment.

| bug | result |
|---|---|
| J40, an outer layer's 401 or 429 | The attempt lost an edge. The caller can't tell the two cases apart. |
| J40, a writer's death | A prototype narrows it from a second to under 20 ms. It can't be closed. |
| J41, a released caller | A prototype works for responses with no stated length. |
| J41, a released client's filter | No node can fix it. |
| K31, allocations in a burst | Larger stocks only move the limit. |
| J46, Java's `emit` after the hook | The attempt lost events. The wait can't be avoided. |
| J4, `os._exit` | A prototype works for some programs, and makes that call wait. |
| J4, Node.js with no thread and no stream | A prototype works for plain HTTP to an IP address. |

## An outer layer's refusal (J40)

**Built.** Go's transport took an answer with no stamp for complete if its status was 401 or 429. `TestARefusalByAnOuterLayerLeavesItsCallerSure` then showed no bug, but `TestAReplacedResponseMakesItsCallerUnsure` lost the handler's payment, with no mark.

**Two runs.** In one the layer refuses before the handler. In the other it runs the handler, which pays, and then refuses, as a limit on the size of answers would. We ran both with each status, and the responses were equal but for the date.
If the callee is cut off, the nodes have the same input too. The first run needs `violated`, which is false in the second. A callee that is well could tell the nodes, but [that trial](edges-that-no-design-can-see.md) lost other edges.

## A writer's death (J40)

**Built.** Go's `noteTable.end` made a frame due at once, in place of within a second, which took two lines. A real service was killed 0, 5, 50 or 500 ms after its caller had read a long response, five times each.
All 20 true violations were `inconclusive` before, and all 20 were `violated` afterwards. For 1,000 calls with no events, at about 200 a second, the nodes took 0.87 and 0.88 s of processor time in place of 0.74 and 0.76 s.

**Why it was not kept.** A writer whose calls are further apart than a commit then causes a commit for each, and its empty notes are no longer stored as one range a second. We did not measure that on real disks, for a fleet, or over the notes' retention.
The other three clients, and the simulator's writer that the test uses, would need the same change. It is worth that work.

**What would remain.** Take a writer that is cut off, sends its header, ends its body and dies. In one run it pays between the header and the body's end, and in the other it does not. The reader and the nodes get the same bytes, and only one run is a violation.
To tell them apart, the body's end would have to wait for a node, or carry a trailer.

## A released caller after a long response (J41)

We expected this to be impossible, since that caller can't read a reference. But it does read a trailer.

**Built.** If a released caller sent `Te: trailers` and the response stated no length, Go's middleware answered `Rove-Stream: open`, and put what the flow gained afterwards in a trailer. That took six lines. The caller was the real library of `bb9736ec`, with 20 calls for each row.

| response of 200 KB | before | prototype |
|---|---|---|
| no payment | `inconclusive` | `violated` |
| a payment in its midst | `inconclusive` | `satisfied` |
| no payment, with a stated length | `inconclusive` | `inconclusive` |

**Why it was not kept.** The prototype also reports what a handler emits after its last write, which the caller does not follow, so it could hide a race. It does not seal the trailer for outsiders, and was not run behind a gateway.
Those are the cases that made the trailers of the earlier releases so large, as in [a leak](bugs/gateway-leaks-plain-trailer.md) and [a needless mark](bugs/buffering-gateway-marks-caller.md). A fix is possible, but brings much of that code back. Upgrading the caller ends the doubt.

## A released client's filter (J41)

We filled a filter with 2,990,000 keys, and it claimed 667 of 10,000 others. We then added those 667 to a copy, and the 2 MiB were equal.
So take two runs with as many drops, where the last 667 repeat earlier keys in one, and are of those keys in the other. The nodes get the same filter and the same count, and must mark those keys in the second run. They therefore mark them in the first.
Only the client could say more, and its code is released.

## Allocations in a burst (K31)

**Built.** The stocks of flows, entries and keys' states were made 16 times as large. These are the allocations in a burst of new keys, with no sender and no refill:

| burst | today | larger stocks |
|---|---|---|
| 2,000 events | 3,360 | 0 |
| 8,000 events | 15,384 | 5,784 |

That passes `TestABurstThatOutrunsTheStocksAllocatesNothing`, for 1.2 MiB more heap, but only because its burst no longer outruns the stocks. So it is no fix.
Each `Emit` with no flow returns a new context, which the program may keep for ever. A stock of any size thus runs out if the goroutine that refills it gets no turn. `Emit` must then allocate, wait, or lose the order.

A run with bursts of up to 100,000 took 306 s. We suspect the test's table, which is made for 16 keys and never grows, but did not check.

## Java's `emit` after the shutdown hook (J46)

**Built.** `emit` no longer waited. The known bug no longer showed, and all four cases of `nothingIsLostWhenAProgram` lost the last of their 5,001 events.

**Two runs.** A program's own hook emits after the client's hook has ended. In one run it then works on, and in the other it returns, and the JVM halts. The client sees the same until `emit` returns, and in the second run it gets no later turn.
So it must wait in both, or lose the event. A hook can't be added by then, and a new thread does not delay the halt. To keep the client's hook alive until all others end would take the JVM's private list of them.

J46 also has a wait of up to a second when Go takes a token beside a cancelled transaction. That got no attempt.

## Python's `os._exit` (J4)

**Built.** `os._exit` was replaced by a function that first sends what is left. Of ten programs that emitted and then called it, none delivered before, and all did afterwards.
None of ten did that had run `from os import _exit` before the replacement. With no node to reach, the program took 10.2 s in place of 0.14 s.

**Why it was not kept.** Programs call `os._exit` to end at once, as a watchdog does after a deadlock. A global patch that makes it wait harms them, and still misses earlier imports and calls from C. A program can call `close` first.

## Node.js with no thread and no stream (J4)

[We had thought](node-exit-by-a-thread.md) that this needs a blocking call that Node.js lacks. That holds only for names and TLS.

**Built.** The exit's courier got a second socket of 15 dense lines. It replaced `process.nextTick` for a moment so that `connect` ran at once, took the descriptor from the socket's private handle, and polled it with `fs.readSync` and `fs.writeSync`.
On Node.js 26, under `--permission` with `--allow-net`, ten programs emitted and called `process.exit()`. None delivered before, and all ten did afterwards. With the node named `localhost`, none did, as the prototype resolves no names.

**Why it was not kept.** It rests on two internals, needs its own reader of HTTP, and serves neither names nor TLS. `--allow-worker` serves all of those.
