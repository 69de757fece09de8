# A Node.js pool's worker threads never sent their events

**Found by.** A tester of the clients.

**How it showed.** With piscina's defaults, 10 of 10 violations had no verdict or mark, though the process idled for 2 s.

**Cause.** An idle worker blocks in `Atomics.wait`, so its sockets and timers stand still. It gets no `exit` when the process ends.

**Fix.** A client in a worker hands each item at once to a thread of its own, which runs the same sender and tells what became of it. A counter in shared memory lets the main thread's exit wait for those items, or warn of them.

**What failed.** At first the thread told of an answer before it lowered the counter. A worker that then ended took the thread along, and the exit warned of a loss that was none.

**Cost.** A thread for each client in a worker, and a message for each event. A bundle that lacks the thread's file falls back to the old way, with a report.

**Test.** The tests of worker threads in clients/node/test/exit.test.ts.

## A main thread that has not imported the package

The author of the fix recorded that none of the client's code then runs at the exit, so the last events were lost with no word.

**The fix that was built and undone.** Such a worker added the listener to the main thread through an inspector's session, which opens no port. With a real cluster, 36 of 36 programs delivered all, on Node.js 20 and 26.
So did 60 of 60 on Node.js 20 whose main threads were in a regular expression, in JSON, in `Atomics.wait` or changing listeners. Of 240 that exited or terminated their workers at random, none crashed or printed anything.

**What failed.** Waiting for the inspector's answer in a callback lost the events of 16 of 16 workers that block, and the open session made the exit print "Waiting for the debugger to disconnect". So the session ended at once, and the import blocked for a message, for up to 2 s.

**Why it was undone.** A tester of the clients showed that it harmed programs in two ways:

- The inspector's code runs as an interrupt within whatever the main thread runs. Beside scripts that `vm` timed out back to back, 2 of 10 programs crashed and 3 hung on Node.js 26, and 2 of 10 hung on Node.js 20. The timeout probably ends that code instead of the script.
- After `worker.terminate()`, the count of unsent events never falls. So the exit took over 10 s instead of 0.4 s, and the event was still lost, in 3 of 3 runs. A main thread that imports the package itself still has that wait.

**Still open.** The old loss is back, and a "known bug" test in clients/node/test/exit.test.ts shows it. The undone fix fails the test "a worker's import runs no code in the main thread, and adds nothing to its exit".
Another "known bug" test there shows the wait after `worker.terminate()`.
