# A gateway's emit after the origin's header was lost

Found by a tester of the clients (clients-9, R10).

**How it showed.** 20 of 20 correct parcels were violated, in Go and Node.js.

**Cause.** A relayed response was never called open.

**Fix.** It was mended after `160ee38`, before this list was worked through: see [lost edges](../lost-edges.md). Each hop decides for itself. The origin's byte count, which let a gateway put off its flushes, is now the one word `whole`, and the wait ends after 1 s.

**Test.** `TestCrossingsBetweenLanguages`. On the sources of `160ee38`, 60 of its calls in which the gateway pays were violated.

**Rerun.** 0 of 20 were violated.
