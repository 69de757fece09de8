# SIGTERM with no handler lost the last events

**Found by.** Recorded by the project.

**How it showed.** Programs in Python, Node.js and Go lost their unsent events unmarked, as did the end of `with Pool()` on Python 3.11. A pool whose workers had their own handler could hang.

**Cause.** No code ran at the signal. The hang can be made at will by a signal that does not wake the worker's wait for its next task.

**Fix.** See [the decision](../last-events-at-sigterm.md). Go is not fixed, and Node.js only while a stream with no TLS is open. A pool's worker with a handler now wakes four times a second while it is idle.

**Cost.** See the same page.

**Test.** `TestSIGTERMEndsAProgramAndLosesNoEvent` in clients/kit, which is expected to fail in Go and under uvicorn with no lifespan, the tests of SIGTERM in test_processes.py and exit.test.ts, and `test_a_signal_that_does_not_wake_a_worker_still_ends_it`.
