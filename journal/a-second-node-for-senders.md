# A second node for senders, and deciding events at once

**Problem.** A client left a silent node after a second, and never left a slow one. With its own node frozen for 2 s, a sender's p99 to a verdict was 1.0 s.
Also, an event that followed another closely lingered for over a millisecond, whether or not a verdict hung on it.

## The second node

When an answer is late, the library opens a stream to another of its URLs, and hands it the unanswered events (`client/relief.go`, `clients/node/src/relief.ts`).
An item belongs to one link at a time. The first link keeps a placeholder, whose answer shows only that the node is back. So nothing is counted twice, and the
cluster sees an ordinary repeat. Counts of drops are never handed over, since nodes can't recognise a repeated count.

An answer is late after three times the median of the last five, and at least 8 ms. An item that a later one has overtaken doesn't count, because only its key is slow.

| what was tried | what happened |
|---|---|
| No bound on repeats (`66c30d7`) | A thousand new clients repeated about half of their first burst. |
| A budget of one repeat in eight (`829fcf6`) | On a noisy machine calm traffic used 7%, and the p99 with a frozen node was 1.0 s again, probably for want of credit. Deleted. |
| Going back when the second node is late too | That sent new events to a node that was still frozen. Deleted in `4fa5354`. |
| Waiting four times as long when the budget is spent (`4fa5354`) | The p99 fell to 141 ms. Replaced by the next row, which is simpler and graded. |
| Each hand-over doubles the limit, up to four times, and timed answers shrink it again (`e070c1d`) | Kept. Alone it let two slow nodes pass 45 events to and fro 1,276 times, with no answer ever timed. Now a link that was handed items must answer one first. |
| A new client hands over only a few events (`48b58ef`) | Kept. Without the budget, one run had repeated 28,000 events, mostly in its first burst. |
| Ending the stream's patience while a deciding event is in flight (`66c30d7`) | That hurried the commits of all its other events. On 48 real machines, syncs rose from 0.73 an event to 1.14. Deleted in `e070c1d`. |
| Marking only the deciding events' frame as awaited | Kept. On five local nodes, 0.18 commits an event were not patient, against 0.25 with the row above and 0.16 with no second node. |

From `Emit` until a second node has a deciding event takes 11 ms in Go and 16 ms in Node.js, with the dial. Those are medians of 21 trials with stand-in nodes.

The times to a verdict come from five real nodes and one client with about 500 events a second, at `e070c1d`. The machine had five times more work than cores, and its calm p99 was 47 to 68 ms.
So they show only the order of size. No verdict was wrong or missing.

| the client's own node | p99 before, ms | after |
|---|---|---|
| frozen for 2 s | 1,127 and 1,107 | 169 and 349 |
| frozen for 50 ms in every 500 | 124 and 226 | 69 and 53 |

**What is left.** The Go client lets its node defer answers to events that decide nothing, so it notices those 200 ms later. A verdict at another sender that follows such an event waits that long.
Prompt answers for all events would give up [patient commits](patient-commits.md).

## Deciding events at once

A node names the types that can decide a verdict: triggers, answers to `expect`, and the ends of `never` patterns. It sends them only to a client that asks with a header,
since the first release's clients end a stream at a frame that they don't know. Such an event wakes the sender, but only once in a batch's interval, so a busy client's writes at most double.

With stand-in nodes and the two clients taking turns, the median from `Emit` to the node fell from 1.26 ms to 0.14 in Go, for an event 1 ms after another. In Node.js it fell from 1.97 ms to 0.64.
The Go client already sent an event at once after 3 ms with none, so quiet senders gain nothing, and most of Kestrel's are quiet.
With `rove load` at 5,000 events/s, on both the returning and the deciding shape, neither the gain nor its CPU cost could be told from that machine's noise.
