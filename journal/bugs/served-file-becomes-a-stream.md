# A long file became a stream where the writer has no ReadFrom

Found by a tester of the fixes to the Go client.

**How it showed.** Over HTTP/2, or under a layer with no `ReadFrom`, `http.ServeFile` of over 1 MiB gave a stream. A caller that read a part was marked, and one that read the stated length waited for the trailer.

**Cause.** The middleware knew a file only by `ReadFrom`, which it [no longer offers there](middleware-changes-odd-downloads.md).

**Fix.** At the first write of such a length, it looks for net/http's `serveFile` on the stack. A file whose last part net/http keeps back stays a stream, since its caller waits for the handler in any case.

**Other ways.** To offer `ReadFrom` again would fail downloads under gorilla's compression, which is worse than a mark.

**Cost.** Such a response reads its stack once.

**Test.** `TestALongFileIsNoStreamWithoutReadFrom` failed without the fix. `TestACallerThatWaitsForTheEndOfALongFileFollowsItsHandler` guards the other side.

**Still open.** `ServeContent` and `io.Copy` may have a reader that emits, and the stack does not tell (`TestLongStoredContentIsNoStreamWithoutReadFrom`).
