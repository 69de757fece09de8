# The clients swallowed SIGTERM

Found by a tester of [the sending at SIGTERM](../last-events-at-sigterm.md), before any release had it.

**How it showed.** A Python worker that bounds its jobs with `signal.alarm` still took jobs 30 s after the signal. A Node.js script that was in `execSync` ran all its further steps and exited 0, and so did a server that repeats the signal after closing.

**Cause.** Python remembered the signal only as a running alarm, which the program cancelled. Node.js gives a caught signal to its listener only at the event loop's next turn, which may never come.

**Fix.** In Python the record is the bytes that the handler wrote. They stay in the socket, and their sender's process id tells them from those of a child that was forked in C.
In Node.js the listener is gone, so the signal ends the process at once.

**What failed.** One more turn of the loop at `beforeExit` gave the script the right status, but only after its further steps. With `process.exit(0)` as the last of them it still exited 0.

**Cost.** Node.js again loses unsent events at a signal with no listener, and so does Python outside Linux, where a pool's result now waits for its task's events.

**Still open.** A Python program that handles `SIGALRM` and never leaves a call in C is not ended.

**Tests.** `test_sigterm_waits_for_the_events_and_then_ends_a_process_that`, and "SIGTERM ends a program that" in Node.js. The kit's `TestSIGTERMEndsAProgramAndLosesNoEvent` marks the loss.
