# Node.js's handler dropped a program's own trailers

Found by a second tester of the clients.

**How it showed.** After `writeHead`, `addTrailers` and `end`, 10 of 10 checksums never arrived.

**Cause.** `handler` puts `writeHead` off until `end`. Node then knows the length and states it, which leaves no room for a trailer.

**Fix.** If the program has called `writeHead` and has trailers, the header is fixed just before `end`.

**Cost.** None.

**Test.** "a handler's own trailer follows the body" in `clients/node/test/bounds.test.ts` got no trailer without the fix.

**Rerun.** 0 of 10 were lost.
