# A trailer made node-fetch fail

Found by a tester of the fixes to the clients. `160ee38` has it too.

**How it showed.** A caller with no client library fetched a streamed response with node-fetch 3.3.1, and read it 30 ms later. Each of 9 bodies of up to 100 kB failed with "Premature close". Version 3.3.2 did so with `Connection: close`.

**Cause.** When a connection ends, node-fetch 3 takes a chunked body for complete only if its last five bytes are the empty chunk. The middleware sent its trailer to every caller.

**Fix.** In both languages, a caller that closes the connection gets rove's trailer only if it sends `TE` or `Rove-Stream`.

**Other ways.** Sending it only to those that ask would mark the callers of every gateway that asks with no wrapper and copies trailers.

**Cost.** The callers of such a gateway are marked if it also keeps no connections alive.

**Test.** `TestACallerThatClosesGetsATrailerOnlyIfItAsks` and its like in `clients/node/test/edges.test.ts` got a trailer without the fix.

**Rerun.** None failed, with node-fetch 2, 3.3.1 and 3.3.2.
