# A gRPC stream reached only the flow that opened it

Found by a second tester of the clients, who asked whether [the fix for HTTP's streams](bug-stream-read-after-join.md) covered gRPC.

**How it showed.** 20 of 20 correct parcels were violated, when a stream was read after `Join` or in a forked goroutine.

**Cause.** The interceptor put each message's token in the opening flow, and no other flow knew of the stream.

**Fix.** Flows hold a gRPC stream as they hold an open response, through the new `client.Stream`. A flow that joins the opener follows the messages, and its own events go out with later ones. A branch that begins before the first message comes may be the reader, and is marked for the keys that arrive.

**Other ways.** Marking every branch that begins while the stream is open would mark the usual worker for each message whenever a later message named its key. So a reader that is forked after the first message still loses the edge, as does a sender in a branch that is not joined. The documents list both, and `TestAStreamCarriesOrderToALateBranch` is marked as a known bug.

**Cost.** A branch that began that early and never reads is inconclusive for those keys.

**Test.** `TestAStreamReachesTheFlowThatReadsIt`, `TestAStreamSendsTheFlowThatJoinedIt` and `TestAHandlersBranchMayReadItsStream` in `contrib/rovegrpc` had empty pasts without the fix.

**Rerun.** 10 were satisfied and 10 inconclusive.
