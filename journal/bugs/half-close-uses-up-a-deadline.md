# The search ahead of a gRPC half-close used up the stream's deadline

Found by a tester of the fixes to the Go client. The fix below was [undone](short-search-misses-a-healthy-server.md) with its two tests, so the bug is open.

**How it showed.** An upload with a short deadline failed with `DeadlineExceeded` at a server in `GracefulStop`, if its process emitted for the first time between the last message and `CloseSend`. That came with [the mark for a first late event](grpc-first-late-half-close.md). At a full server it had failed before too.

**Cause.** The search took 1 s, whatever time the stream had left.

**Fix.** It takes at most an eighth of that time. If that is too short for a stopping server to notice, it ends at the first refusal. A search that gets no answer now also makes the method's later streams promise the call, so that their handlers are marked with no need for a wait.

**Other ways.** These were weighed on paper. To undo the mark would spare the callers that only pause before `CloseSend`, but would bring a false violation back, and a deploy is just when new callers meet stopping servers. The server gets no byte that tells a pause from a search.

**Cost.** With under 4 s left, a method's first late event at a full or stopping server is not marked, and only `OnError` hears of it. Behind a balancer, a stream with under 8 s left searches less. A call that needs over seven eighths of its remaining time can still fail at such a server.

**Test.** All cases of `TestAHalfCloseLeavesAnUploadMostOfItsTime`, and `TestAMethodWhoseHalfCloseWasShutOutPromisesTheNext`, failed without the fix.

**Still open.** The needless mark after a pause (`TestAPauseBeforeAHalfCloseMarksNothingOnAFullServer`).
