# A Node.js exit blamed the node for its own thread's start

The test "a program that just ends loses no event" failed once on a swamped machine. Its output was not kept. We ran 30 and 60 such programs at once on one core, with Node.js 20.

| programs, and their end | lost their event | left a stream with no farewell | the same, after the fix |
|---|---|---|---|
| 30 that run out of work | 0 | 27 | 0 and 0 |
| 60 that run out of work | 0 | 56 | 0 and 1 |
| 30 that call `process.exit()` | 0 | 25 | 0 and 0 |
| 60 that call `process.exit()` | 32, with a warning | 30 | 0 and 0 |

So that test most likely failed on its count of farewells, with no loss. But the same cause lost events under the shorter limit of `process.exit()`.

**Cause.** The [thread that does the last I/O](../node-exit-by-a-thread.md) took over a second to start. That counted against the node's 1 s for a dial, so the client hung up on a stream that had just opened, and against the exit's 2 s.

**Fix.** Both limits count from when the thread is ready, for which it gets 10 s. A stream that has been written to gets 1 s for its farewell to leave, where it had 50 ms. We did not measure the two apart.

**Test.** One in `exit.test.ts` delays the thread by 2.5 s, and failed without the fix.
