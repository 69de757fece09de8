# A gRPC stream reached only the flow that opened it

Found by a second tester of the clients, who asked whether [the fix for HTTP's streams](stream-read-after-join.md) covered gRPC.

**How it showed.** 20 of 20 correct parcels were violated, when a stream was read after `Join` or in a forked goroutine.

**Cause.** The interceptor put each message's token in the opening flow, and no other flow knew of the stream.

**Fix.** Flows hold a gRPC stream as they hold an open response, through the new `client.Stream`. A flow that joins the opener follows the messages, and its own events go out with later ones. A read has no context, so the stream notes the goroutine that reads. A branch follows the messages on that goroutine, which has surely heard them. Elsewhere it is marked, unless it began after a message and the reader has not changed since.

**Other ways.** The first fix ignored branches that began after the first message, so a late reader lost the edge. Such a reader and a worker for each message make the same calls in the same order, and differ only in their goroutines. Marking both would put marks for all later keys in each worker's token, and so make an ordinary upload with parallel workers inconclusive.

**An older worker.** A reviewer then showed that a reader which hands later messages to an older branch lost their edges: with a pool that began after a greeting, 20 of 20 were violated. We first tried to mark every branch that is not on the reader's goroutine. That marked the workers for each message too, and we wrongly took the two for alike. They differ in whether a branch begins for the later message. So the stream keeps the tokens of the messages that no fork has claimed, and an older branch is marked for their keys. A fork in a goroutine of its own may come late, even after the stream's end, and claims any of the latest 64.

A token's marks can come back in a reply, and reach the parent at `Join`. So a branch takes the echo of such marks out of a reply. And its token leaves out the latest message while no other is unclaimed, since a reader that waits for room among its workers is always in that state.

A tester of that fix showed that the exception was too wide. One worker that began after a greeting was handed a message and called a service, and 10 of 10 releases there were violated. So the exception now holds only once the reader has forked for a message other than the first. All 10 were then inconclusive, and `TestAWorkerThatIsHandedOneMessageMarksItsCallees` had no mark without that. The price is that the first message's worker passes on marks for the second's keys until that one's worker begins. `TestAWorkersTokenIsNotMarkedWhileTheNextWaitsToBegin` made the very calls of this bug, so it now has two workers.

**What no library can know.** Until the reader's next call, a message that it has handed on looks like one whose worker is about to begin. A message that gets a worker and is also handed to an older one looks like one that is not. Only the program's own channel differs, and the promises and crossings say so.

**Cost.** A message with a token reads its goroutine's number from a stack trace, which takes microseconds. So does an event of a branch on a key that the stream has named. A worker is marked if it emits on a key of a later message before that one's worker has begun. Workers that take a batch of messages each pass on marks for the keys of later batches.

**Test.** `TestAStreamReachesTheFlowThatReadsIt`, `TestAStreamSendsTheFlowThatJoinedIt`, `TestAHandlersBranchMayReadItsStream` and `TestAStreamCarriesOrderToALateBranch` in `contrib/rovegrpc` had empty pasts without the fix. The last has the worker's case too. `TestAnOlderWorkerFollowsAMessageThatItIsHanded` and `TestAPoolThatBeganAfterAGreetingMarksItsCallees` had no mark without the second fix. `TestWorkersThatBeginLateLeaveTheirParentUnmarked` fails if the echo is kept. The worker's case used to fork nothing for the later message, which is the very calls of the bug, so it now does.

**Rerun.** 10 of 10 late readers were satisfied, on real processes behind nginx. The pool's 20 were inconclusive, and 30 with a worker for each message stayed satisfied, whether it began at once, late or when there was room.
