# A Node.js pool's worker threads never sent their events

**Found by.** A tester of the clients.

**How it showed.** With piscina's defaults, 10 of 10 violations had no verdict or mark, though the process idled for 2 s.

**Cause.** An idle worker blocks in `Atomics.wait`, so its sockets and timers stand still. It gets no `exit` when the process ends.

**Fix.** A client in a worker hands each item at once to a thread of its own, which runs the same sender and tells what became of it. A counter in shared memory lets the main thread's exit wait for those items, or warn of them.

**What failed.** At first the thread told of an answer before it lowered the counter. A worker that then ended took the thread along, and the exit warned of a loss that was none.

**Cost.** A thread for each client in a worker, and a message for each event. A bundle that lacks the thread's file falls back to the old way, with a report. If the main thread has not imported the package, none of its code runs as the process ends, so the events of the last moments can still be lost.

**Test.** The tests of worker threads in clients/node/test/exit.test.ts.
