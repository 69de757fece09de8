# Following a stream's buffers could throw in `emit`, and leak

**Found by** a tester of [the fix for partial reads](node-partial-read-takes-trailer.md), who compared 80 ways to read with a program that has no client. No release has it.

**How it showed.** On Node.js 26, `compose(body, split2())` with repeated lines made the next `emit` throw "Maximum call stack size exceeded". A feed kept 20 MiB for 20,000 subscribers that had been unpiped. 20,000 short-lived `readline` interfaces on one `Transform` took 3 s in place of 0.15, and were never freed, even with no body in it.

**Cause.** A first chunk is traced by equality, so a second equal text led a composed stream to itself. Two transforms that pipe to each other formed such a ring too. No outlet was ever taken off its list, and an empty one that had left could hide a race. An equal text of another stream could also keep a first chunk from being traced.

**Fix.** A text never leads to a stream that has its source already, and a ring is walked once. The next `pipe` lets go of the streams that were unpiped, and a closed interface is forgotten. A traced chunk must match in both its value and its caller.

**Cost.** The first `pipe` after an `unpipe` looks through the stream's pipes.

**Test.** In `clients/node/test/edges.test.ts`, "... equal texts", "... a ring of pipes", both "... after one that was ..." and "a pipeline's first text is traced ..." failed without the fix.

**Rerun.** The composed stream was satisfied on real processes, the feed kept 0.6 MiB, and the interfaces took 0.4 s.

The same tester found [whole readers that were marked](node-whole-readers-marked.md).
