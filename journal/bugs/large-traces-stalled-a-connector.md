# A few large traces stalled all others

**Found by.** A tester of the connectors.

**How it showed.** Eight traces of 1,801 spans filled a core for 40 s, and no small trace was decided meanwhile.

**Cause.** Each question walked its trace, in the loop that also sends events. Wide traces pushed each other out of the cache of orders too.

**Fix.** Each moment's past is worked out once, as a set of bits, and stays with its trace. A question looks only at its key's events and the trace's links. The separate cache is gone.

**Cost.** The largest trace's order takes about 2 MB, which counts towards the bound on all traces. A trace with a circle gives no edges.

**Test.** `TestAQuestionDoesNotWalkItsTrace` (internal/tools/connect/otlp).
