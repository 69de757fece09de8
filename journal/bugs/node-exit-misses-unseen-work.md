# A Node.js shutdown lost its second phase after work that the client did not see

**Found by** a tester of [the flush at exit](node-exit-loses-events.md).

**How it showed.** A listener for `beforeExit` ran `gzip` or `pbkdf2`, or on Node.js 26 read or wrote a file, and then added a second listener. What that emitted was lost, with a warning.
A program that ended with fake timers in place lost its events with no warning. One that emitted in a listener added by `prependListener` never ended.

**Cause.** Such work does not show in `getActiveResourcesInfo`, and can end before the loop has any idle time, so the next round was taken for the flush's own.
Only a timer kept the process alive for the flush, and a fake one does not. A prepended listener ran before the client knew that a round had begun.

**Fix.** A round with a listener whose source text is new is always flushed. A program has only so many texts, so that ends. The client's listener moves back to the front in each round, and the flush takes its timer at import.

**Cost.** A `flush` times out in real time under fake timers that were installed after the import.

**Test.** In `clients/node/test/exit.test.ts`, the programs that compress between two phases, start the second some ticks later, end with fake timers, and emit first at every `beforeExit` failed without the fix.

**Rerun.** Against a real cluster, with Node.js 20 and 26, all these programs ended, and the phased ones and the one with fake timers lost no event.

**Still open.** If the same listener runs again after unseen work, it looks like one that would emit for ever, and gets the warning ("known bug: a listener for beforeExit that runs again ...").
Flushing at the next round was weighed and not tried. A handler of the warning that does any work would then keep the process alive for ever.
