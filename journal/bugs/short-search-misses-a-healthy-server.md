# A shortened search ahead of a gRPC half-close missed healthy servers

Found by a tester of the fixes to the Go client.

**How it showed.** With no fault, 20 uploads to 3 servers under a deadline of 150 ms, or to 30 under one of 1 s, gave one false violation and 19 marks. A stopping server gave a false violation under a deadline of 2 or 3 s. One pause of a proxy that does not route the call marked all later uploads.

**Cause.** The search had been [cut to an eighth of the stream's time](half-close-uses-up-a-deadline.md). That ended it before its later waves, and before a stopping server could notice the wait. Giving up also made the method's later streams promise the call.

**Fix.** That change is undone. The bug that it fixed is the lesser one: it needs a stopping or full server, and the program gets an error.

**Other ways.** These were weighed on paper. To cut the search only while no call has left keeps the false violation at a stopping server. The caller could mark the keys itself, but it has no dropped event to give notice of, and the mark would have to be acknowledged before the half-close, which is again a wait within the deadline.

**Cost.** The earlier bug is back.

**Test.** All cases of `TestAHalfCloseWithAShortDeadlineIsCarriedOrMarked` failed without the fix. At first it [crashed the race detector](fake-clock-crashes-the-race-detector.md).

**Still open.** At a stopping or full server, an upload with under 1 s to spare can fail (`TestAHalfCloseLeavesAnUploadSomeOfItsTime`). A proxy that does not route the call loses the event as before, and nothing was tried for that (`TestAHalfCloseMarksAHandlerBehindAProxyThatRoutesOnlyItsService`).
