# The gate below a compressing layer held whole long bodies

Found by a tester of the fixes to the Go client.

**How it showed.** Twelve compressed downloads of 50 MB behind nginx took up to 1,506 MiB in place of 117, and their first bytes came seconds late. A handler that worked on for over 1 s, and emitted nothing more, marked its caller. Under a layer that flushes each write, a response lost its sniffed `Content-Type`.

**Cause.** The [gate](layer-removes-a-filled-length.md) took up to 64 MiB, and its timer began only after the write. That timer made the response a stream. A layer's flush sent the header while the gate had the bytes that net/http sniffs.

**Fix.** A stated length of over 4 MiB gets no gate. At the timer the response leaves as whole, with the events so far. The gate names the type when it takes the first bytes.

**Other ways.** To cap only the bytes in the gate would hold 4 MiB of each longer body for nothing.

**Cost.** An event after a longer body, or over 1 s after the last write, is lost behind such a proxy, as it was before the gate.

**Test.** `TestAVeryLongWriteIsNotHeldBelowALayerThatRemovesItsLength` failed without the fix. So did `TestALayerThatRemovesTheLengthMayFlush`, which now checks the type, and `TestAHandlerUnderALayerMayWaitForACallerThatTakesNoTrailer`, which now wants a whole response.

**Still open.** `TestACallerBehindAProxyFollowsAHandlerWhoseCompressedBodyHasLeft` shows that cost.
