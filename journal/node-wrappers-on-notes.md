# The Node.js wrappers, rebuilt on references and notes

**Problem.** A response's header leaves before its handler has finished. The wrappers closed that gap inside the program's traffic: they held responses, moved `Content-Length`, added trailers, and patched
`Readable`, `Writable`, web streams, `readline` and promises to learn when a reader had taken its last chunk. That was 1,842 lines, about twenty entries in `bugs/`, and five known issues, one of which cut downloads short with no error.
Each fix had uncovered one more kind of buffer.

Now a header carries a reference, and the nodes ask the writer for the rest. The wrappers have 528 lines, and the notes 250.

## Decisions

| question | options | choice |
|---|---|---|
| How does a reader count a body's bytes? | Replace `response.body` with a counting stream, which changes `locked` and `bodyUsed` on just the large downloads that were harmed before. Listen to undici's channel for chunks, which we did not expect in Node.js 20. Take the end with no count, which invents an edge behind a gateway that cuts a body. | `text()` and its like count, on that one response. Other readers call `rove.finished(response, bytes)`. These were weighed on paper. |
| When is a body no longer arriving? | Watch its readers, as before. Ask `stream.isReadable` at the next event. | The second. Once all bytes are in the process, one more question covers whatever a buffer still holds, so buffers no longer matter. |
| How does a note learn what the flow has gained? | Take the flow's token at each write and subtract, which copies a wide flow at every write. Have the flow tell its open calls of each gain. | The second. The same class (`Gains`) gathers what imported flows do for their importer. |
| `writeHead(200).end(body)` | Stamp at `writeHead`, with a reference. Put the call off until the first write, where Node.js would send the header anyway. | Put it off, if no other layer has wrapped the response, and its arguments are plain. With a reference, the commonest bare response would cost a question, and callers of `bb9736ec` would take it for a loss. Any call that could tell the difference does the `writeHead` first. |
| Sealed tokens that come before the cluster's secret | Keep their text as a source in a clock, and rewrite queued events, as before. Refer to a note of our own that ends when the secret comes. | The second, which deleted a file, and also works in transactions and with no flow. |
| Work with no flow | Keep the trails of async contexts, the digests and the summaries. Name up to 16 keys, and refer to one endless call for more. | The second. A fork is unsure of just those keys, also after 12,000 of them. A damaged token that comes to no flow now makes all later forks from no flow unsure, and not only those of its own context. |
| A flow that outgrows its header | Make the flow itself the reference. Remember what was spilled, and send only what is new beside its reference. | The second. With the first, a response could no longer leave out what its request brought, and a cache would hand that to others. |

`fetcher` still follows redirects itself, listens to undici's diagnostics channel for retries, and puts back into a response's token what the request brought.
Without the first two, a payment that answers with a 303 or a 503 loses its edge. We deleted the third, and restored it: a gateway with `fetcher` and no `handler` would have lost edges unmarked.

## Wrong guesses

- We took Fastify for `writeHead` and `end`. Version 4 writes its body and then ends, so every answer had a reference, and callers of `bb9736ec` got `inconclusive` for all five kinds of call that we tried.
  A first write that fills the stated length now counts as whole.
- We expected the client to shrink by half. It went from 5,481 lines to 4,559, or 17%, where the aim was at least a quarter. The sender, at 1,310 lines, was never part of the problem, and grew by 205
  for deferral, questions and [the exit](node-exit-by-a-thread.md). Drop filters grew by 131. We found nothing more to delete that users would not miss.

## Figures

One process played caller and handler, each with one event, against three real nodes on the same three cores of a loaded machine. Node.js 26, 6,000 calls, two runs each.

| the process's CPU for a call, µs | `bb9736ec` | now |
|---|---|---|
| `writeHead` and `end` | 1,001, 932 | 694, 702 |
| two writes | 1,344, 1,507 | 1,022, 858 |

With Express 4 on a real cluster, JSON, an 8 MiB file, a redirect, an error and an event between writes were all judged: bare, under `compression`, and behind nginx.

## What it costs

An event between writes is unsure for a reader that pipes and does not call `finished`, behind a gateway that pipes, and with compression inside `handler`. The old wrappers carried those.
Go's gateway can tell that it had read all of its origin's body by its own last write. Node.js's can't without watching the stream.
Callers of `bb9736ec` are unsure after any streamed response or large file from a new handler, and new callers after a stream from an old one.
