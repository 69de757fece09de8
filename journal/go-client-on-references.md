# The Go client on references and notes

**Problem.** A response's header leaves before anyone knows whether its handler will emit again. The client of `bb9736ec` closed that gap inside the program's traffic.
It held up to 64 MiB of a response for up to a second, moved `Content-Length` to make room for a trailer, wrote to net/http's private fields, parsed gRPC frames,
made a second call before each half-close, and guessed a message's reader from goroutine ids and stack traces. Twelve known issues came from that, among them cut downloads,
failed uploads and false violations, and each fix had added a special case.

Now a wrapper adds a header or a token field. Late news goes through the nodes: the header refers to a note, and the nodes ask for it.
[Crossings](../docs/reference/crossings.md) has the outcomes. This entry supersedes `lost-edges.md`, and those in `bugs/` on held responses, moved lengths, trailers, half-closes, summaries and OpenTelemetry's owners.

## What it gained

These are from a shared machine at a load average of 60 to 80 on 32 cores, so they rank the builds and no more. CPU is that of one process with both ends, in three runs.

| | no wrappers | `bb9736ec` | now |
|---|---|---|---|
| a call with 100 bytes: µs of CPU | 83 to 159 | 145 to 177 | 128 to 213 |
| bytes allocated | 5,900 | 14,300 | 11,500 |
| a call with 10 KB: µs of CPU | 119 to 199 | 207 to 256 | 203 to 251 |
| bytes allocated | 6,000 | 24,600 | 13,700 |
| a call with 4 MiB: ms of CPU | 4.2 to 5.5 | 7.3 to 9.7 | 4.2 to 5.1 |
| bytes allocated | 6,700 | 4,217,000 | 14,000 |
| a gRPC message after an event: µs of CPU | 4.2 to 4.9 | 34 to 38 | 18 to 20 |
| one with no news | 4.2 to 4.9 | 7.8 to 9.8 | 9.2 to 12 |

The calls are `BenchmarkCall`, whose node is down, so they leave out the cost of questions. The client, both adapters and the two deleted helper packages went from 9,233 lines to about 7,100.
That is 23%, where the aim was a quarter. The adapters went from 1,298 to 715. Most of what is left is the sender, which this work did not touch.

## Decisions

**A note follows its flow.** The plain way is to keep the flow's token at the header and at each write, and to subtract. That copies the whole token at each write of a handler
that emits for each row, which is quadratic. Instead a flow has followers, which get each gain as it happens. The same mechanism already served the flows that a handler imports,
and it gives a gRPC message its token with no subtraction, which is the likely reason that a message after an event costs half as much.

**The first 2 KiB are kept in net/http's place.** Otherwise every response with a body would need a reference, and every event after it a question. It is done only directly on net/http's writer,
which is known by its type's name. If that name changes, responses get references, which is slower and still right. `Expect: 100-continue` turns it off, since a status calls the 100 off at once.
A test compares the raw bytes, chunks included, and the call at which the first byte leaves, for 29 handlers alone and with each of six layers on either side.

One difference stays, as under any wrapper of a writer: `http.MaxBytesReader` can't tell net/http to close the connection.

**A gateway sees its origin's end only after its own last write.** So by the plain rule all that an origin emitted in mid-stream was unsure behind any gateway. The note now
counts the origin's body as read if the gateway had all its bytes by that write. Our first version missed bodies that the gateway was still keeping when `ReverseProxy`'s timer flushed.
The table of handlers and layers found that in one case of 420.

**Every gRPC message has the field, even an empty one.** A `PreparedMsg` can't take a field without a read of a private one, and its receiver can't tell it from a message with no news.

| option | verdict |
|---|---|
| Add the field only with news, and leave prepared messages out | It gives false violations. |
| Always hold the stream's reference | Each event asks a question, and a sender that is ahead makes its reader unsure. |
| Put the field in the first message only | A stream that mixes both kinds loses edges. |
| **Put it in every message; one without it means "take my reference"** | Chosen. It also covers other codecs, and receivers that drop unknown fields. It costs 6 bytes and about 2 µs for a message with no news. |

**A gRPC reply's token stays beside its status.** That is gRPC's own trailer, which every call has. In the header it would stop gRPC from retrying a failed call.

**`grpc.SendHeader` passes all interceptors by.** A wrapper of its stream breaks `SetSendCompressor`, and stamping at each look-up of that stream stops retries. So the caller takes a header with no stamp as
unsure until the first message, by a reference to a call of its own. That also hits callers of servers with no interceptor, but only between `Header` and that message.
If the messages then can't keep the field either, the edge is lost. `grpc.SendHeader` itself [is now stamped](bugs/prepared-messages-lose-edges.md).

**A branch of a stream's flow** first got a reference to a note of all later messages ("Rebuild the Go client's wrappers on references and notes"). On paper that made a worker unsure at its second event,
since the note still had its own message's events, which only the first event names. Now the branch compares what the stream had brought at the fork with what it has at the event, with no question.

**Wide clocks, long tokens and early sealed tokens are notes.** A wide clock's reference replaces only that key's clock, so the token stays `r1.`. A flow that has outgrown its header remembers its last note, and
sends that reference with what is new: 1,500 calls after 1,500 new keys store at most 7 notes. A sealed token that comes before the secret is a call that ends when a node answers,
which replaced a key that no event has and the rewriting of queued events.

**Work with no flow** is one endless call. Its note holds 10,000 keys, and a filter the rest, so a careless job makes only its own keys unsure. The price of dropping goroutine ids is that one damaged token
with no flow makes every later `Fork` from no flow unsure, where it used to mark one goroutine's forks. That is reported each time.

**An empty frame of notes is no sign of health.** It is sent once a second while a call is open, to notice a frozen node. We first counted its answer as progress, and saw on reading that
a node which is cut off answers it too. So an idle writer whose only call is open does not leave such a node, and that call's readers are unsure. [That was fixed](bugs/idle-writer-at-cut-off-node.md) in the node.

## Emit's allocations

`Emit` allocated a flow if it had none, a token for each key past the first, and slabs and keys' states in a backlog. A flow's recent keys are now a trie of fixed entries, which never has to be rebuilt,
and all of these come from stocks that one goroutine fills. Nothing short of taking the whole buffer at the start could rule an allocation out, so a burst that outruns that goroutine still allocates.

At 50,000 events/s `bench/emit` found a stock empty 16 to 70 times in each run of 150,000 events. With two such programs and their nodes on four busy cores it was 0.5% of events, and 4.5% at 300,000/s.
We expected fewer calls of over 1 ms, and could not show that: 140 against 143 before, in 1.8 million, with the median at 0.6 to 1.5 µs in both. The control, which does not call `Emit`, had 41 and 29.

With the stocks, slabs looked needless, and 130 lines could have gone ("Take items from a stock in place of slabs"). Both builds ran at the same moment:

| at 50,000/s, 1.8 million calls | median, µs | over 1 ms | control over 1 ms | CPU an event, µs |
|---|---|---|---|---|
| slabs and stocks | 0.96 | 252 | 67 | 6.5 |
| stocks alone | 1.13 | 425 | 79 | 7.3 |

So the slabs came back.
