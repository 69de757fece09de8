# A terminated task, and uvicorn with no lifespan, lost their last events

**Found by.** The author of [the sending at SIGTERM](../last-events-at-sigterm.md).

**How it showed.** A pool's worker that was terminated within a task lost its unsent events unmarked, also those of a task whose result the parent had read. uvicorn with its lifespan off lost 10 of 10.

**Cause.** A worker left the signal alone for a whole task, so that a stuck one would end at once. uvicorn restores the default and repeats the signal, with no hook between.

**Fix.** Within a task the signal is put off just while something is unacknowledged. uvicorn lets go of its handler between its two steps, and the callback of a weak reference to that sent the events, until [a later fix](uvicorn-lost-a-second-clients-events.md) replaced it.

**What failed.** Watching the handler from the middleware missed a program whose events come from no request. It is now watched wherever SIGTERM is guarded.
Doing so for any program's handler lost on paper: one that sets a handler for each job would wait after each.

**Cost.** In an outage, `Pool.terminate` can take 10 s. A task that gets stuck in C with the interpreter's lock just after an event ends 15 s late, by `SIGALRM`.

**Still open.** A task that handles `SIGALRM` could then never be ended, so it keeps the default, and loses its unsent events as before.

**Tests.** `test_a_worker_that_is_terminated_within_a_task_loses_no_event`, and the kit's `TestSIGTERMEndsAProgramAndLosesNoEvent/asyncio`.
