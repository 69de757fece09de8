# gRPC streams lost order in a header, a prepared message and a half-close

Found by a tester of the clients (clients-6).

**How it showed.** 40 of 40 correct parcels were violated, 10 for each of `Header`, `PreparedMsg` both ways, and `CloseAndRecv`.

**Cause.** The header had no token for rove's own callers, a `PreparedMsg` was sent as it was, and a half-close has no room for one.

**Fix.** The header has what is new to the caller, and `Header` takes it. A prepared message gets the token's field behind its bytes, which are read by reflection.

A caller that has news at `CloseSend` first sends it in a call to a method that no server has. A stats handler sees that call before gRPC refuses it, and leaves the token for the stream, which takes it at its end. A stats handler can't answer, so a server that lacks the stream says no by holding the call. While there is no answer the caller sends wider waves of calls, until the right server answers, the stream's trailer comes or 1 s has passed.

`grpc.SendHeader(ctx, ...)` goes round the interceptor, so the handler's context notices when that function asks it for the stream. A wrapper of the stream would break `grpc.SetSendCompressor`, which demands gRPC's own type.

**The limit.** If a proxy never routes the call to the stream's server, that server gets the same bytes whether or not the caller has news. That is a stripped token, and the caller reports it. A later tester showed the same with a server in `GracefulStop` or at `MaxConcurrentStreams`, which takes no new call: 19 of 20 were violated.

Such a server can't be told of news afterwards, so it is now told beforehand. Once a call has brought news for a method, the caller promises one in the metadata of each stream of that method, and makes it with news or without. A handler that comes to the half-close with no call is marked. Programs that never emit so late, and those behind a proxy that withholds the call, promise nothing and are never marked.

**The first late event** of a method stayed open, and is now [marked in most cases](grpc-first-late-half-close.md). Up to its last message, that program has made the calls of one that never emits late, and the server gets no other byte until the half-close. So the server can only mark both. We ran both ways round that. A promise on every stream marked the case, but made a call for each correct upload (`TestAHalfCloseWithNoNewsMakesNoCall`), and marked it behind a proxy that routes only known methods. One more message, sent when the call fails, reached a handler with no interceptor as data (`TestAHalfCloseFindsItsServer`).

**Other ways.** These were weighed on paper. An extra message would reach a handler with no interceptor as data, and the caller can't know of one before the header, which [must not be sent early](grpc-stream-retries-disabled.md). Holding each message back changes the program's timing, and misses a slow emit. Marking at every half-close makes all correct client streams inconclusive. A handler of unknown services or a tap could answer the call, but a server has only one of each, and it may be the program's.

**Cost.** A prepared message is copied, and compressed again, when it has news to carry. A `CloseSend` with news takes a round trip, or behind a balancer 20 ms and more, up to about 120 calls in 1 s, and metrics count those calls as unimplemented. `ServerOptions` installs a stats handler. After the first, each stream of that method pays the same. If its call fails, or gRPC retries it after `CloseSend`, its handler and its caller are marked although it may have had no news.

**Test.** `TestAHeaderCarriesOrder`, `TestPreparedMessagesCarryOrder`, `TestAHalfCloseCarriesOrder` and `TestAHalfCloseFindsItsServer` all lacked the payment without the fix. `TestAHalfCloseWithNoNewsMakesNoCall` showed that the handler's own tokens had counted as news. So did `TestAHeaderThatIsSentByItsContextCarriesOrder`, and `TestAHalfCloseCarriesOrderThroughABalancer` with the waves left out. That test's first balancer never passed the call on. That case is now `TestAProxyThatWithholdsAHalfClosesTokenIsReported`. `TestAServerThatTakesNoMoreCallsMarksItsHandler` had no mark without the promise.

**Rerun.** 0 of 40 were violated. Of 200 concurrent uploads each, all were satisfied with one server, with three in turn, and with one behind nginx. With nginx balancing three, the first fix left 150 violated, since it took any answer for the right one. With held calls, 10 of 10 concurrent uploads were satisfied there. After one earlier upload, 20 of 20 to a stopping or full server were inconclusive in place of violated, and 20 to an ordinary one satisfied.
