# gRPC streams lost order in a header, a prepared message and a half-close

Found by a tester of the clients (clients-6).

**How it showed.** 40 of 40 correct parcels were violated, 10 for each of `Header`, `PreparedMsg` both ways, and `CloseAndRecv`.

**Cause.** The header had no token for rove's own callers, a `PreparedMsg` was sent as it was, and a half-close has no room for one.

**Fix.** The header has what is new to the caller, and `Header` takes it. A prepared message gets the token's field behind its bytes, which are read by reflection. **The half-close is still open.** The caller only reports it to `OnError`.

**Other ways.** For the half-close, four ways were weighed on paper, and none was built. An extra message would reach a handler with no interceptor as data, and the caller can't know of one before the header, which [must not be sent early](bug-grpc-stream-retries-disabled.md). A second call may reach another server. Holding each message back changes the program's timing, and misses a slow emit. Marking at every half-close makes all correct client streams inconclusive.

**Cost.** A prepared message is copied, and compressed again, when it has news to carry.

**Test.** `TestAHeaderCarriesOrder` and `TestPreparedMessagesCarryOrder` both lacked the payment without the fix. `TestAHalfCloseCarriesOrder` is marked as a known bug.

**Rerun.** 10 of 40 were still violated. That is the number of half-closes.
