# A Node.js handler's emit between sized writes was lost

Found by a tester of the clients (clients-8, R10).

**How it showed.** 10 of 10 correct parcels were violated.

**Cause.** The header left at the first write and did not say `open`, and a `Content-Length` leaves no room for a trailer.

**Fix.** It was mended after `160ee38`, before this list was worked through: see [lost edges](../lost-edges.md). Such a response waits up to 1 s, and then moves its length. Now it also [ends on the wire](moved-length-and-later-work.md) 1 s after its last byte, since the caller would otherwise wait for a handler that goes on working.

**Test.** "a flushed response of a stated length" and "a document whose writes are awaited" in `crossings.test.ts` fail on the sources of `160ee38`. "a body that fills its length arrives while its handler goes on" in `clients/node/test/edges.test.ts` failed without the second fix.

**Rerun.** 0 of 10 were violated.
