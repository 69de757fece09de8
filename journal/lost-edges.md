# Edges that were lost with no mark

**Problem.** Outside checks got false violations from a 303 answer in Node.js, from gRPC's `SendHeader`, and from calls with no flow, where the client had even counted the loss.
Going through every crossing found more: an emit after `WriteHeader`, every HTTP stream, each gRPC message but the first reply, gRPC's own retries, and a panic that an outer layer answers.
[Crossings](../docs/reference/crossings.md) has the outcome of each. Options were weighed on paper, and the chosen ones tested.

The rule is to carry an edge where that is possible, and to mark otherwise. A mark is costly: the key's later events from that client are never judged.

## A reply with no flow

| option | verdict |
|---|---|
| Make the whole client lossy | One careless call would end all judging in the process. |
| Remember the keys, and mark the client's next event on each | It misses the order that passes on to a third service, and gives `inconclusive` where the true edge is at hand. |
| **Keep the tokens, and give them to all work that was under way or has no flow** | Chosen. The process did hear of them, so the edges are true. As in a shared flow, they can hide a race on lucky runs, so the call is still reported. |

The client keeps 128, since `Emit` looks through them. Work that began later is untouched. All 100 false violations of the outside check became `satisfied`.

## HTTP headers that leave early

Holding a short response until the handler ends settles the usual cases for every caller, old ones too. For a stream the header says `open`, the trailer brings the
rest, and the caller's flow is in doubt from its first read until then.

- Naming the handler's future events in the header would order the caller after things that it never heard of, and so pass real races.
- Calling every long response a stream would mark callers that decode a large JSON document and never read its end, and every download, since a `Content-Length` leaves no room for a trailer.
  So at first a document was not a stream, and an emit in the middle of one gave a false violation. The next section closes that for Go handlers.
- Go's reverse proxy flushes whatever it copies, so a response that already has a token keeps its origin's word.

`fetch` shows neither redirects nor trailers. The wrapper follows redirects itself, and a test compares it with `fetch` for seven kinds of call. That test caught our first version following
a 301 after a streamed body, which `fetch` refuses. Trailers come from Node's diagnostics channel; if that ever stops, streams are marked and not misjudged.

## An emit in the middle of a document

The Go middleware noticed such an emit, but only once the header had left. By then it could tell the caller nothing short of breaking the response. Marking the monitor from the
server would not stop the caller's event from being judged. So the choice has to be made before the header leaves, when nobody knows whether the handler will emit.

- A document of up to 1 MiB is held to its end. That is exact for every caller and through any proxy. It costs a copy, and the first byte comes later.
- A longer one is a stream. To keep Go callers' downloads from being marked, its length moves to `Rove-Length`, and the caller fetches the trailer as it reads the last byte.
  The caller then has to report a short body itself, since chunked encoding ends cleanly. Our first version did that for `HEAD` too, which the test against a plain server caught.
- One large write is usually the whole answer, and its reader may be a decoder that never asks for the end. `Rove-Written` says that those bytes precede the token, so they raise no doubt.

The price falls on documents of over 1 MiB that are written in parts. A caller that acts on a part of one is marked, and so is one that gets no trailer.
That holds even if the handler emitted nothing.

## Node.js handlers, and gateways

The same hole remained in Node.js, and in any gateway that passed on the origin's word that a response was no stream. `TestCrossingsBetweenLanguages` now tries each language as caller, gateway and origin,
with four shapes and three sizes of response, and with the payment made by the origin, by the gateway or by nobody. Before the change, 94 of its 680 calls gave a false violation, and 71 were marked needlessly. Now none does either.
Its first version missed the Go gateway's hole, because the origin had no token to relay unless the caller had emitted something.

Each hop now decides for itself: a header that leaves before the handler's last byte says `open`. The hard part is that a proxy flushes whatever it copies.

| option for a relayed response that is no stream | verdict |
|---|---|
| Make it a stream at the first flush | Any JSON answer of over 2 KiB is chunked, so a decoder that never asks for the end would be marked behind every gateway. |
| Hold it whenever it has a token and no `open` | The streams of `fd5eef8` look just so, and server-sent events would stall. |
| Hold it for a limited time | In Go, a timer would write the header while the handler may be changing it. |
| **The origin states, in `Rove-Written`, the size of a response that it has finished** | Chosen. The gateway puts off flushes only within that size. |

Node.js sends each write at once, so its handlers never flush, and one may be waiting for its caller. A document therefore waits only 1 s there, and only for the turn if a write has a callback. It then goes on as a stream with its length moved.
Held buffers are copied, since a handler may fill one again. The `fetch` wrapper gives a moved length back and checks it, or else every long download would be marked.

The test found a third hole, in four calls. A Go gateway with the middleware but a plain transport said `end` for an origin's stream whose trailer it had dropped. Now a gateway ends a relayed stream only if its own flow took that stream.
Reading the code found a fourth: in Node.js, a part of a stream that was read through `clone()` raised no doubt.

## gRPC streams

gRPC has no metadata for a single message. Marking each message after the first would have made all streaming services inconclusive. So a message carries what is new in
an unknown protobuf field, on a shallow copy, and only when the flow has grown. Sending the whole token would have been quadratic for a stream of many parcels.
Messages from generators older than `google.golang.org/protobuf` at first went without a token, and unmarked. They now go through `protoadapt`. One with no place for unknown fields is encoded first, and a receiver of that kind is marked.
Interceptors don't see the attempts that gRPC retries, but a stats handler does.

## A call with no answer

A timeout could be marked too, since the callee may have acted. We chose not to. No message came back, so there is no edge to lose, and releasing a parcel after a payment timed out
is just the bug that a rule should find. Worse, the retry would follow `lost-context`, and a double payment would never be judged.
