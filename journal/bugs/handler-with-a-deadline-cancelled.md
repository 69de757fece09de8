# A handler with a deadline was cancelled by its caller's wait for the trailer

Found by the author of [the shield for later work](moved-length-and-later-work.md), and shown by a tester of the fixes to the clients. No release has it.

**How it showed.** A layer outside the middleware set a timeout of a minute. The handler wrote all 2 MB of a stated length and worked on. Its context was cancelled after 1 s, when the caller gave up on the trailer.

**Cause.** The shield left out any context with a deadline, since its own context could only end as cancelled.

**Fix.** The handler's context now hangs on one that can end with any error, and that shows the outer one's deadline and cause. A passed deadline always goes through. A second timer for the same deadline was not used, since it could fire before the outer layer's. Under an `http.TimeoutHandler` there is still no shield, as nothing is sent before the handler ends.

**Cost.** Such a handler now also hears late of a caller that has really left after the last write: at its deadline, or after 90 s. At that deadline `context.Cause` names the closed connection.

**Test.** `TestACallerThatHasItAllDoesNotCancelItsHandler`, which now also runs with a timeout, and `TestAHandlerKeepsItsDeadlineAfterAMovedLength` failed without the fix.

**Rerun.** The work finished.

The shield has [since been removed](moved-length-and-later-work.md), and with them that cost. A handler has its request's own context again.
The test of deadlines was deleted with it, and is now back. Its two cases that expected the shield's delay are replaced by one that expects none.
