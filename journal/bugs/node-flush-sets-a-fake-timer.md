# A Node.js flush set a test's fake timer beside its real one

**Found by** a tester of [the fix that caused it](node-exit-fix-loses-events.md).

**How it showed.** A program installed fake timers after the import, and advanced them during `flush` or `close`. The call failed at once, and `close` lost its event.
Another reset and enabled the mock timers of `node:test` during a flush, and a timer of its own then never fired. Both worked before that fix.

**Cause.** A flush always set both the timer of the import and the present one.

**Fix.** It sets the present one only if the import's is not one of Node's own.

**Cost.** It knows a real timer by the field `_idleTimeout`. If Node.js drops that, a flush sets both again.

**Test.** In `clients/node/test/exit.test.ts`, "a program that runs out its fake timers during a flush loses no event" failed without the fix.

**Rerun.** Against a real cluster, with Node.js 20 and 26, these programs did as they had before that fix, and those that it had mended still lost nothing.
