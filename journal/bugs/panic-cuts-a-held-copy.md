# A panic after a short file cut the download

Found by a tester of the fixes to the Go client.

**How it showed.** A handler served a file of up to 4 KB with `http.ServeFile`, and then panicked. Under the middleware the caller got 2,048 bytes or none, where net/http alone delivers all.

**Cause.** net/http hands a copy straight to the connection. The middleware [replayed it as writes](middleware-changes-odd-downloads.md), whose end stayed in a buffer that net/http drops at a panic.

**Fix.** The end of such a copy is among the held calls, and flushes net/http's own writer if that has bytes of a stated length. A copy that stops short of the length gets that flush too. Outer layers see no flush that the handler did not make.

**Cost.** None is known.

**Test.** `TestACopyArrivesThoughItsHandlerPanics` failed without the fix.
