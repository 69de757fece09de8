# What is left in the clients

**Problem.** The rebuilt clients were to be a quarter smaller than those of `bb9736ec`: 11,035 lines, from 14,714. They had 11,668.
That counts all lines of the Go and TypeScript files in `client`, `contrib` and `clients/node/src`, and of two Go packages that the rebuild deleted, but no tests or test data.
We read all of them for what references and notes had made needless.

**Result.** The review took out 60 of those lines, and 72 from the packages that they share with the nodes. That left 11,608, which misses the aim by 573.
Fixes of bugs at the same time added 254, so the clients have 11,862 lines, or 19% fewer than at `bb9736ec`.
A search for names that nothing uses found one function in Go and one method in Node.js. The rebuild had already deleted the trailers and the held responses.

## Deleted

| what | why it could go | price |
|---|---|---|
| Branches for nodes that know no notes, in both clients and the relay | Nodes are upgraded first. One check at the handshake now names the cause, where notes used to be lost without a word. | A library that is deployed too early buffers, and then drops, where it used to deliver. |
| Go's summaries, a third kind of doubt with a case in every join, fit and cache | Only old libraries write them, and only for work with no flow. The format already let a reader take them as lossy, and Node.js did. Both clients now agree on every shared vector. | Behind such an old process, a Go process is unsure of all keys that the token does not list, and not only of the summary's. |
| A second pass over answers, locks around two counters, and timers' cases for their first use | They were incidental. | None that we saw. `BenchmarkEmit`, `BenchmarkMessage` and `BenchmarkCall` allocate as before. Their times varied more between runs, on a loaded machine, than between the builds. |

## Kept

| what | about | why |
|---|---|---|
| The senders: failover, a second node, stalled keys, drop notices and filters, and exit | 4,300 lines | References changed nothing there, and the manual promises each part. A new language needs them too. |
| Go's slabs, beside its pools | 130 | They were taken out twice, and slow calls of `Emit` rose both times ([first](emit-and-the-sender.md), [second](go-client-on-references.md)). We did not try again. |
| A Bloom filter of evicted keys, beside the drop filter | 120 | The drop filter could serve, but takes about five bytes for a key where this takes two and a half, and allocates as it grows. |
| Go's first 2 KiB of a body, and Node.js's late `writeHead` | 130 | They look like leftovers of held responses, but send nothing later. Without them most small responses need a reference. |
| `JoinType`, `JOIN_TYPE`, `Stats.Joins`, `knownPast`, `replyTrailer` | 20 | Released programs may name them. |
| The cases for libraries of earlier releases | 60 | Old and new libraries must work together. |

Reaching the figure would take a documented feature away. The second node is the largest that stands alone, at over 400 lines in the two clients, and it is what keeps a frozen node from delaying verdicts.
