# Lending a ring

## The problem

At 25 events a second, an event cost a Go program 210 to 270 µs and six wake-ups of its threads. The goal was 38, a quarter of `5a0151f3`'s. Appending the record takes a tenth of that.
The rest was its own drainer: a wake-up for the beat, one for the answers, two timers, and system calls that wake Go's monitor thread. [An earlier entry](libraries-at-low-rates.md) had kept that drainer for two reasons.
A node's drainer cost about as much, and only a drainer in the program can turn to a second node within 0.1 s.

## The options

| option | finding |
|---|---|
| Trim the program's drainer: no second goroutine, raw system calls and one timer. | About 150 µs by arithmetic, since a wake-up through Go's poller always wakes two threads. Not built. |
| Write from `Emit` itself. | About 90 µs by arithmetic, and `Emit` would take three times as long. Not built. |
| A pump, as the other libraries have. | A paused node would be noticed after 1 s in place of 0.1, and Go would get a second copy of the line's protocol. |
| A reader in the node's loop that knows only plain events. | It is the cheapest, but notes, resumed keys and rolls would make it a second drainer. A ring's owner can also make a write to its file block. |
| **The program keeps its drainer and its stream, and lends the ring while all is calm.** | Chosen. Anyone may deliver a ring any number of times, so a loan needs no new rule of safety. |

**The invariant: a loan is over by the time at which the lender would have called its own node late.** The borrower stores each progress in the ring's header. An emit reads that, and puts a timer of the kernel's off.
So the timer rings only if the borrower is late, or the events pause. The lender then goes on from the stored progress as any new drainer would, and counts what it repeats as sent on the beat, so that it turns to its second node at once.
Questions, rolls and the cluster's secret still come on the lender's stream. Of the line's protocol it reads only the offer and the problems.

## The node's side

Lending moves the drainer's work to the node, which had a goroutine, a timer and a pair of sockets for each ring. These are a node's millicores with 60 rings and 2,000 events a second, in single runs on a busy machine.

| | millicores | wake-ups a second |
|---|---|---|
| no lending | 110, 121 | 910, 965 |
| lending to those drainers | 211 | 1,725 |
| one goroutine visits all rings, a pipe in memory replaces the sockets, and a look takes one read in place of two | 138 | 1,290 |
| answers wait for a visit too, and a loan begins with no flush | 134 | 1,040 |

So the node pays about 6 µs an event for the 200 that the program saves. The same visits serve Python, Node.js and Java.
They are not on the node's loop, and each round has a new goroutine, so a ring that blocks holds the others up for one beat.

## The other libraries

They already left their rings to the node, but their pumps polled it four times a second and woke again for each answer. A pump now skips its poll while the stored progress moves, which takes its wake-ups from 8 a second to 2.

## The result

`go run ./bench/quiet -for 5s -rates 25,100` ran in turn on six cores of their own. These are µs of a program's CPU for an event. The goal is a quarter of [`5a0151f3`'s](libraries-at-low-rates.md), or for Go at 25/s of a lower figure of 153.

| library | events/s | `15269c8c` | with loans and fewer polls | goal |
|---|---|---|---|---|
| Go | 25 | 285, 256, 285 | 39, 44, 38 | 38 |
| | 100 | 80, 86, 94 | 15, 15, 26 | 33 |
| Python | 25 | 350, 344, 373 | 311, 310, 270 | 147 |
| | 100 | 164, 222, 244 | 145, 189, 211 | 108 |
| Node.js | 25 | 200, 190, 192 | 141, 144, 139 | 81 |
| | 100 | 35, 87, 102 | 36, 69, 38 | 24 |
| Java | 25 | 403, 349, 207 | 59, 58, 112 | |
| | 100 | 71, 2,181, 107 | 1,377, 46, 262 | |

Go is at its goal or just above it. Python and Node.js miss theirs, and Java's runs at 100/s are ruled by its compiler.
The nodes pay for the loans: 248, 235 and 245 µs an event against 225, 206 and 221 with 50 rings at 25/s each, and 86, 83 and 83 against 77, 74 and 73 at 100/s.
In `client-33k` the load fell from 71, 69 and 66 µs to 37, 38 and 34, and the nodes rose from 45, 43 and 42 to 46, 48 and 48. The largest node grew from 114 MiB to 133. The longest wait in `pause` was 110, 181 and 192 ms before, and 178 in all three runs after.

## What went wrong

- **Loans lowered `client-full` from 403,000, 408,000 and 403,000 events/s to 330,000, 348,000 and 360,000.** A program above 250 events a second now keeps its ring, since its wake-ups are then a small part of its cost.
  That carries 399,000, 406,000 and 414,000, beside 391,000, 422,000 and 421,000 with no rings. A goroutine for every 32 rings of a round gave only 372,000, 385,000 and 334,000, and was not kept.
- **A ring was lent to a node of another cluster** that drained the same `ROVE_SPOOL`, and that cluster acknowledged its events. A loan now names its cluster by a digest of the secret, which the borrower checks on each stream.
- **A program with one URL waited seconds for a paused agent,** as it would for its only node, and timely answers became `overdue`. Its own stream is a second way, so every loan now has the short patience.
- **The first loans began with a flush,** so that the lender had nothing open. A flush takes its node and that node's homes off the beat, and with 60 programs some loan was always beginning. Syncs tripled.
  Now both drainers deliver the open events, and the lender follows the borrower once its own have their answers. That also deleted a state.
- **Answers that waited for a visit had the time of the beat in them,** which was then up to 40 ms old. The rounds drifted off the beat, and a node had 300 late frames a second. It now tells its rounds the beat directly.
- **A loan first waited for one timed answer.** Deferred answers are never timed, so it never began.
- **A count of answers can't show that a deciding event is late** while its neighbours' answers are deferred. So a borrower asks for prompt answers to the whole of such a batch.
