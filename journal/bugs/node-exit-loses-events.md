# A Node.js program that ended normally lost its events

**Found by** a tester of the clients.

**How it showed.** A script emitted, ran `execSync("sleep 11")`, emitted and ended. It waited 0 ms, and a healthy cluster got neither event. `160ee38` lost none of those.
An event from the program's own listener for `beforeExit` was lost with no warning, also in `160ee38`. Each happened in 5 of 5 runs.

**Cause.** [The fix for a late exit](node-idle-exit-is-late.md) took a failed dial's whole time off the 10 s, although the program's own work had blocked the loop.
The client's listener for `beforeExit` ran before the program's, and nothing that an emit starts keeps the loop alive.

**Fix.** Only the time that the loop idled during the dial counts, up to the dial's timeout. What is emitted once the loop has run dry starts a flush at once (`exit.ts`).
That flush leads to another `beforeExit`, so a listener that emits each time would never let the process end. A round that comes straight after such a flush therefore gets a warning in place of one.
A first version still rushed that round's event out, so a real cluster got it twice. It now waits for a timer, which a process that ends does not run.

**Two regressions.** A tester of this fix saw a shutdown in two phases lose its second event, since the program's own `setImmediate` left the loop no idle time. A round now counts as the flush's doing only if the listeners before it started no work.
The client also threw under fake timers, which replace the global `performance`, so it takes its function at import. The tests "... shuts down in two phases ..." and "... has replaced the global performance ..." failed before.

**Cost.** A listener that was added with `process.on` runs twice, as it already did whenever events were unsent.

**Test.** In `clients/node/test/exit.test.ts`, four tests "a program that ... loses no event" and "a program that emits at every beforeExit ends" failed without the fix.

**Rerun.** None of the tester's 10 programs lost an event, on Node.js 20 and 26. Nor did the 10 that shut down in phases, and a suite with fake timers passed.
