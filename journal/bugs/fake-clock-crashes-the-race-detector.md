# The race detector crashed on the gRPC tests with a fake clock

Found when [those tests](short-search-misses-a-healthy-server.md) were written, and traced by a tester of the fixes to the Go client.

**How it showed.** Under `-race`, `TestAHalfCloseWithAShortDeadlineIsCarriedOrMarked` at times ended its process with `SIGSEGV`. Its file was therefore left out of such builds.

**Cause.** It is no race in rove. In Go 1.26.8, a fake timer that is already due runs on the thread that starts it, with a context of the detector that all timers of that clock share. Each dial of gRPC's `bufconn` starts such timers, and the balancer dials all servers at once. A test with nothing but concurrent calls of `time.AfterFunc(0, ...)` under `synctest` crashes the detector too.

**Fix.** The tests dial one server at a time, and run under `-race` again. Nothing else was tried.

**Test.** The case of 30 servers crashed within 100 runs before the fix, and passed over 500 after it, with no report of a race.
