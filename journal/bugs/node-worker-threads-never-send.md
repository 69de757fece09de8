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

**Fix.** Such a worker adds the listener to the main thread through an inspector's session, which opens no port. With a real cluster, 36 of 36 programs delivered all, on Node.js 20 and 26.
So did 60 of 60 on Node.js 20 whose main threads were in a regular expression, in JSON, in `Atomics.wait` or changing listeners. Of 240 that exited or terminated their workers at random, none crashed or printed anything.

**What failed.** Waiting for the inspector's answer in a callback lost the events of 16 of 16 workers that block, and the open session made the exit print "Waiting for the debugger to disconnect". So the session ends at once, and the import blocks for a message.

**Cost.** That import waits while the main thread is in a native call such as `execSync`, for up to 2 s. After that, or where the inspector is missing or forbidden, the old loss remains.
