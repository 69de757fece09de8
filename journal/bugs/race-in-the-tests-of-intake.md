# The tests of intake had a data race

**Found by** CI, which refused a submission with nine failing tests in `internal/server/httpapi` (R31 in the list).

**How it showed.** `go test -race -short ./internal/server/httpapi` failed in 3 runs of 3. The nine names suggested a race in the poller or the express lane,
but there was only one report in each run. The detector fails every test that is running when it reports, and these run in parallel.

**Cause.** The race was in a test, and not in the product. `TestStalledEventsLeaveRoomForTheRestOfTheirStream` set the fake backend's `quiet` field without its lock, after
the poller's goroutine had started, and that goroutine read the field under the lock. The write does come first, since the event is sent over a socket afterwards.
But the poller reads sockets with raw system calls, so the detector sees no edge there. The other tests that set the field got their edge by luck, through `net/http`.

**Fix.** All eight places call `keepNoRecord`, which takes the lock. No other field of the fake is written without it.

**Test.** The package's tests under the race detector, which CI runs.
After the fix, the detector reported nothing in 50 runs of the package, five at a time on a machine with a load of about 40.

**Another failure on the way.** One of those 50 runs failed in `TestBodiesGet429WhileTheCoreIsBehind`. It holds a body of 50,000 events while it makes two more posts, and the server gives that body's answer up after 4 s, as it should.
Under the detector, beside all the package's other parallel tests, that took 4.9 s. The test now runs alone, with the same sizes and checks.
