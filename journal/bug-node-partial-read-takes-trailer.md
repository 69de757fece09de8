# A Node.js caller followed the trailer of a stream that it had read in part

Found by a tester of the clients.

**How it showed.** A caller read the first line, waited and released. 10 of 10 true races were satisfied.

**Cause.** The trailer counted as soon as undici had it, however much of the body lay unread.

**Fix.** It counts once the body is drained. A cancelled body looks drained, so the ways to cancel one are watched. A pipe that cancels its source is still not seen.

The first version marked a gateway that emits at the last chunk, in `TestCrossingsBetweenLanguages`, since a body closes only at a further read. So a loop over a stream's body now reads one chunk ahead.

A reviewer of the clients then showed that two `pipeThrough` calls, as for server-sent events, have room for the rest of a short body. 10 of 10 races were still satisfied. So the last of such pipes has to be drained too, and those 10 are now inconclusive.

`Readable.fromWeb` and `Readable.from` fill a buffer that a body is not shown. So from its first stream on, the client wraps those two functions for the whole process, and the trailer counts only once that buffer is empty. They return what they did before. Code that took either function off `Readable` sooner is not seen.

**Still open.** A buffer further on, such as `readline`'s, hides the same race. We tried to withhold the trailer from any `Readable` that passes its data on by itself. That marked a gateway which pipes a whole body to its response, and the `readline` case stayed as it was. Past that point the client can't see what the program has taken.

**Cost.** A loop holds one more chunk. Code that uses `getReader` is marked until it has read the end.

**Test.** Six tests "... after a part marks its reader" in `clients/node/test/edges.test.ts` failed without the fix. The test "known bug: a reader of a stream's first line ..." shows the open case.

**Rerun.** All 10 were inconclusive. So were 10 that read a part through `Readable.fromWeb`, and all 110 that read a whole body, in 11 ways, were satisfied.
