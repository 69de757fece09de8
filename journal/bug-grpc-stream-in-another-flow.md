# A gRPC stream reached only the flow that opened it

Found by a second tester of the clients, who asked whether [the fix for HTTP's streams](bug-stream-read-after-join.md) covered gRPC.

**How it showed.** 20 of 20 correct parcels were violated, when a stream was read after `Join` or in a forked goroutine.

**Cause.** The interceptor put each message's token in the opening flow, and no other flow knew of the stream.

**Fix.** Flows hold a gRPC stream as they hold an open response, through the new `client.Stream`. A flow that joins the opener follows the messages, and its own events go out with later ones. A read has no context, so the stream notes the goroutine that reads. A branch follows the messages on that goroutine, which has surely heard them. Elsewhere it is marked, unless it began after a message and the reader has not changed since.

**Other ways.** The first fix ignored branches that began after the first message, so a late reader lost the edge. Such a reader and a worker for each message make the same calls in the same order, and differ only in their goroutines. Marking both would put marks for all later keys in each worker's token, and so make an ordinary upload with parallel workers inconclusive.

**Still open.** A reader that hands later messages to an older branch on another goroutine loses their edges. We tried to mark every branch that is not on the reader's goroutine. That marked this case, but also the correct worker in `TestAStreamCarriesOrderToALateBranch`. The two differ only in a channel of the program's own, which the client can't see. `TestAnOlderWorkerFollowsAMessageThatItIsHanded` is expected to fail.

**Cost.** A message with a token reads its goroutine's number from a stack trace, which takes microseconds. So does an event of a branch on a key that the stream has named.

**Test.** `TestAStreamReachesTheFlowThatReadsIt`, `TestAStreamSendsTheFlowThatJoinedIt`, `TestAHandlersBranchMayReadItsStream` and `TestAStreamCarriesOrderToALateBranch` in `contrib/rovegrpc` had empty pasts without the fix. The last has the worker's case too.

**Rerun.** 10 of 10 late readers were satisfied, on real processes behind nginx.
