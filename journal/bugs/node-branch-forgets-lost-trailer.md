# A Node.js branch forgot that its parent had read a stream

Found by a tester of the clients.

**How it showed.** 30 of 30 were violated after `text()` on a stream behind nginx, and a release in `all()`, `fork()` or `import()`.

**Cause.** `text()` claims a stream for its flow, and every branch ignored a claimed stream, also those of that flow.

**Fix.** A branch that begins after its parent has started to read is the stream's heir, and keeps the doubt.

**Cost.** None.

**Test.** Three tests "... is marked after its parent has read a stream with no trailer" in `clients/node/test/edges.test.ts` failed without the fix.

**Rerun.** All 30 were inconclusive.
