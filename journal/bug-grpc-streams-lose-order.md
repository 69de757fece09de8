# gRPC streams lost order in a header, a prepared message and a half-close

Found by a tester of the clients (clients-6).

**How it showed.** 40 of 40 correct parcels were violated, 10 for each of `Header`, `PreparedMsg` both ways, and `CloseAndRecv`.

**Cause.** The header had no token for rove's own callers, a `PreparedMsg` was sent as it was, and a half-close has no room for one.

**Fix.** The header has what is new to the caller, and `Header` takes it. A prepared message gets the token's field behind its bytes, which are read by reflection.

A caller that has news at `CloseSend` first sends it in a call to a method that no server has. A stats handler sees that call before gRPC refuses it, and leaves the token for the stream, which takes it at its end. The caller repeats the call until it goes to the stream's address. **Behind a proxy that balances each call it can still miss.** gRPC gives a stats handler no way to answer, so the caller learns of a miss only from the trailer, and reports it.

**Other ways.** These were weighed on paper. An extra message would reach a handler with no interceptor as data, and the caller can't know of one before the header, which [must not be sent early](bug-grpc-stream-retries-disabled.md). Holding each message back changes the program's timing, and misses a slow emit. Marking at every half-close makes all correct client streams inconclusive. A handler of unknown services or a tap could answer the call, but a server has only one of each, and it may be the program's.

**Cost.** A prepared message is copied, and compressed again, when it has news to carry. A `CloseSend` with news takes a round trip for each server that it tries, up to 64 or 1 s, and metrics count those calls as unimplemented. `ServerOptions` installs a stats handler.

**Test.** `TestAHeaderCarriesOrder`, `TestPreparedMessagesCarryOrder`, `TestAHalfCloseCarriesOrder` and `TestAHalfCloseFindsItsServer` all lacked the payment without the fix. `TestAHalfCloseWithNoNewsMakesNoCall` showed that the handler's own tokens had counted as news. `TestAHalfCloseCarriesOrderThroughABalancer` is marked as a known bug. So is `TestAHeaderThatIsSentByItsContextCarriesOrder`, since `grpc.SendHeader` goes round the interceptor; no fix was tried.

**Rerun.** 0 of 40 were violated. Of 200 concurrent uploads each, all were satisfied with one server, with three in turn, and with one behind nginx. With nginx balancing three, 150 were violated, and 150 misses were reported.
