# A Node.js gateway replaced the origin's trailer

Found by a tester of the clients (clients-12).

**How it showed.** 10 of 10 correct parcels were violated.

**Cause.** Its own token was spread over the handler's trailers.

**Fix.** It was mended after `160ee38`, before this list was worked through: see [lost edges](../lost-edges.md). The two tokens are joined.

**Test.** "a gateway that copies the trailer, and emits" in `clients/node/test/edges.test.ts` is new, and fails on the sources of `160ee38`.

**Rerun.** 0 of 10 were violated.
