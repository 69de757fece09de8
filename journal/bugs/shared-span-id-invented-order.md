# Two spans with one id were answered for as one

**Found by.** A tester of the connectors, and one who followed public reports about other products.

**How it showed.** A client's span had its server's id, as in B3. It failed at 100 ms, and still followed a payment at 300 ms.

**Cause.** The connector kept the first skeleton of each id, and answered from it for both spans.

**Fix.** A trace with two spans of one id gives no edges. An event's reference also has its span's fingerprint, so that no other span answers for it.

**Cost.** Such traces are inconclusive. References have changed, so peers of two releases give each other no order, and an export that is repeated across a connector's upgrade is a conflict. If one of the two spans is lost, its children are still taken for the other's.

**Other ways.** Marking the trace is not enough. A node can ask about the second span before its skeleton has come.

**Test.** `TestSpansThatShareAnIDGiveNoEdge` (internal/tools/connect/otlp).
