# Four crossings lost their edges unmarked

Each could give a false violation. This entry supersedes what [prepared-messages-lose-edges](prepared-messages-lose-edges.md) leaves open, and the fixes of
[timeout-handler-loses-token](timeout-handler-loses-token.md) and [nested-timeouts-lose-token](nested-timeouts-lose-token.md), which the rebuild of the clients had deleted.
Only the chosen options were built. The others lost on reading.

## A gRPC message with no place for the field

A message with no field meant "take my reference". That failed after a header that passed the interceptor by, which has no reference, and at a released client, which does not know the rule.
Both do read the field. So now **a protobuf message with news gets the field, whatever its type**, and the edge is kept.

| option | verdict |
|---|---|
| Set a marker in the header as the call begins | Any metadata makes an error come with a header, and gRPC then does not retry it. Metadata can't be taken out again. |
| Do so only if the caller has no retry policy | It does not know those of xDS or of a proxy. A released receiver would gain nothing. |
| The receiver refers to a call of its own, which the trailer resolves | An endless stream from an uninstrumented server, such as a watch, would be unsure for good. |
| Read a `PreparedMsg`'s private field | Wrappers read none. |
| **Have a gRPC server that listens nowhere write the message into a buffer** | Chosen. `Server.ServeHTTP` needs no socket, and all of it is public. |

The earlier entry had turned the last one down for its cost, unmeasured. It is paid only for a message with news. An event and a short prepared message took 39 to 40 µs, against 5.3 to 5.9 with an
ordinary one (two runs each, both ends in one process, on four cores of a shared machine). gRPC's binary log, if it is on for all methods, should show those calls.

The bytes and the field are prepared anew with the stream's own codec and compressor. The result is copied out again and compared, since a server may have any codec under protobuf's name. On a difference the original is sent.
A type that keeps no unknown fields is prepared first, and goes the same way. A stats handler then sees a `PreparedMsg` as the payload.

A *receiving* type of that kind drops the field. If the header has no reference either, the caller compares the message's size with that on the wire, which `DialOptions`' stats handler has.
If more than an empty field is gone, it is unsure. That also hits such a caller of an uninstrumented server with a newer schema.

**What is left.** The field can't be added if the codec takes only the program's own types. Nor is a typed message replaced if another interceptor's stream comes next, since that may assert its type and panic.
With a reference, both are unsure. With none, or at a released client, the receiver gets the very bytes of a stream with no news, and the sender has no other byte that it may add.
A codec of ours would come after all interceptors, but forcing one would override the program's. The comparison of sizes also needs `DialOptions`, and not just the interceptors.

## The 503 of an outer `http.TimeoutHandler`

That layer sends nothing of the handler's header, so no marker rides on it. Instead the caller notices. The middleware marks every answer to a library, so **a 503 with no mark makes the caller's flow unsure**, in Go and Node.js.

A balancer's 503, or an uninstrumented service's, looks the same and has the same effect. That is why it was turned down when a mark ended all judging of a key. Now a sure match still decides.

| option | why not |
|---|---|
| Mark only for hosts that have shown the middleware | A process's first call would still lose its edge, and one host may have services of both kinds. |
| Know the layer by its body or its fields | The program chooses the body, and proxies add fields. |
| Mark 502 and 504 too | They say that a proxy got no answer, as a caller's own timeout does. To go on as if the work were done is a true race, which must stay a violation. |
| Mark a call with no flow too | One failed health check would make all of a process's later work unsure. |

## A released client's upload

It tells nothing of what it gains after its header. Its `Rove-Stream` field gives it away, so **its body of unknown length makes the handler unsure**, in Go and Node.js.
A gRPC server does the same for a stream from such a client's HTTP wrapper, and for the half-close of `160ee38`, which had gone unmarked.

**What is left.** An upload of stated length, which is also what a buffering proxy makes of any, has the very bytes of an ordinary POST. `fd5eef8`, and the Node.js client of `160ee38`, send no `Rove-Stream`, and so look like a program that sets the token by hand.
Those senders can't be changed, and tell the nodes nothing of their calls. A receiver could only mark all such requests, which would make ordinary use inconclusive. It ends when the caller's library is replaced.

**Tests.** `contrib/rovegrpc/prepared_test.go`, `client/timeouts_test.go`, the end of `client/uploads_test.go` and of Node.js's `crossings.test.ts`. `released_test.go` runs prepared messages and uploads both ways against a build of `bb9736ec`.
