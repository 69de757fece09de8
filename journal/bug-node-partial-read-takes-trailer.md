# A Node.js caller followed the trailer of a stream that it had read in part

Found by a tester of the clients.

**How it showed.** A caller read the first line, waited and released. 10 of 10 true races were satisfied.

**Cause.** The trailer counted as soon as undici had it, however much of the body lay unread.

**Fix.** It counts once the body is drained. A cancelled body looks drained, so the ways to cancel one are watched. A pipe that cancels its source is still not seen.

The first version marked a gateway that emits at the last chunk, in `TestCrossingsBetweenLanguages`, since a body closes only at a further read. So a loop over a stream's body now reads one chunk ahead.

**Cost.** A loop holds one more chunk. Code that uses `getReader` is marked until it has read the end.

**Test.** Three tests "... after a part marks its reader" in `clients/node/test/edges.test.ts` failed without the fix.

**Rerun.** All 10 were inconclusive.
