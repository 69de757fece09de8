# A cancelled gRPC stream followed a trailer that nobody had read

Found by a tester of the clients.

**How it showed.** A caller read one message, cancelled and released. 10 of 10 true races were satisfied.

**Cause.** gRPC reports an attempt's end at a cancel too, with whatever trailer has arrived.

**Fix.** The trailer is left if the caller ended the call.

**Cost.** None.

**Test.** `TestACancelledStreamLeavesItsUnreadTrailer` followed the payment without the fix.

**Rerun.** All 10 were violated, as they should be.
