# A fix of the Node.js flush at exit lost other programs' events

**Found by** a tester of [that fix](node-exit-misses-unseen-work.md). It caused the first two cases, and missed the third.

**How it showed.** A program that imported the client under fake timers and then restored the real ones lost its last events with no warning, and `await close()` never settled.
A prepended listener for `beforeExit` that called `setImmediate` lost what it emitted in the next round. So did a shutdown of two bound methods with `gzip` between them.

**Cause.** The flush kept the fake timer that it took at import. A prepended listener's first run comes before the client's, so its work counted as having been there already. All bound functions have the same source text.

**Fix.** A flush sets both the timer of the import and the present one, which was [narrowed later](node-flush-sets-a-fake-timer.md). A round with a new listener looks for timers and requests that exist as it begins, since a dry loop has none.
A listener is known by its name as well as its text, and is also new if work after the last round has added it. That counts 16 times, since mere ticks can add one for ever.

**Cost.** A listener that emits, and adds a successor some ticks later for ever, is flushed up to 16 more times before the warning.

**Test.** In `clients/node/test/exit.test.ts`, the two programs that import under fake timers, the two with bound methods and the one with a prepended listener failed without the fix. That which binds the same method did so only on Node.js 26.

**Rerun.** Against a real cluster, with Node.js 20 and 26, six of the tester's 28 programs lost an event before and none after. The other 22 did as before.

**Still open.** Under fake timers that last from before the import to the end, the process does not wait ("known bug: a program with fake timers ...").
A `MessagePort` would hold it, but the limit of 10 s needs a real timer too. That was not tried.
