# The Go middleware took an answer for sent that net/http kept back

Found by the author of [the fix for hidden cuts](moved-length-hides-a-cut.md). The cases of a file over TLS and of gzip were found by the author of this fix.

**How it showed.** A handler wrote over 32 KiB for a HEAD, or filled such a length with a short last write, and then emitted. With no middleware its caller waits for the handler's end. With it, the caller did not follow the event, which gives a false violation. So it was after one long write that an outer layer compressed to under 2 KiB.

**Cause.** The header left as soon as the response could have no more bytes, and said that it had the whole flow.

**Fix.** The body passes through two buffers like net/http's. While they keep some of it, the response counts as unfinished: it is held, or it is a stream whose trailer waits for a flush or the handler's end. If a header has left the middleware as whole, later events are added to it wherever it still is: in a layer, in net/http's copy, or for a HEAD in the connection's buffer.

**Other ways.** These were weighed on paper. To hold every filled response would delay the callers of handlers that work on. To flush it would make the race real. To hold all of a HEAD's body takes any amount of memory.

**Cost.** A body of over 32 KiB with a stated length takes 6 KiB more. If its last write is short and its handler works on for over 1 s, a caller behind a proxy that takes no trailers is marked. This needs more unexported fields of net/http and `bufio`, and without them the order is lost as before.

**Test.** `TestACallerFollowsASlowHandlerWhoseLastWriteIsKeptBack`, and six of the eight cases of `TestACallerFollowsAHandlerWhoseAnswerNetHTTPKeepsBack`, failed without the fix. `TestACallerDoesNotWaitForAnEndThatNetHTTPHasSent` guards the other side. It showed that the last part of an `io.Copy` had been kept back, which net/http sends at once.

**A mistake in the fix.** It took the method from the middleware's request. A HEAD that a handler had made up and served in its own process then put the field into the body of the real answer (`TestAHeadInsideAnotherRequestLeavesThatAnswerAlone`).

**Rerun.** On real processes, 30 of 30 such parcels were violated before the fix, and all were satisfied after it.

**Still open.** Over TLS or under a layer, net/http keeps back the last part of one file in eight. If that file is over 1 MiB and its caller can get no trailer, an event after the copy is still lost (`TestACallerBehindAProxyFollowsAHandlerWhoseFileNetHTTPKeepsBack`). The header has to leave first, and a mark would hit all who fetch that file, whether or not its handler emits.
