# Reading a stream raced with a change to its header

Found by a tester of the fixes to the clients. No release has it.

**How it showed.** One goroutine read a streamed body while another edited the response's header, as a compressing gateway does. The race detector reported it. Such a race on a map can end the process.

**Cause.** The fix for [line readers](node-partial-read-takes-trailer.md) looked up `Content-Encoding` at the body's end.

**Fix.** It is looked up before the program gets the response. That costs nothing.

**Test.** `TestReadingAStreamDoesNotLookAtItsHeader` failed under the race detector without the fix.

**Rerun.** The detector was quiet.
