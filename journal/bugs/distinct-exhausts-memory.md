# `distinct` exhausted a node's memory

**Found** by a tester of the rules, on real nodes.

**How it showed.** One trigger under four `distinct` rules, on a key of 10,000 events from 1,000 sources, took a node past 1 GiB and was not acknowledged.

**Cause.** A running total keeps a set for every step, and each step that joins two flows copies most of one.

**Fix.** Once four values for each fact have been added to those sets, the running total is dropped. Each trigger then totals its own past, going on from an earlier trigger where it can, as under a `window` (`monitor/totals.go`).

**Cost.** On such a key, a trigger that follows none of the last eight takes time in proportion to its past.

**Tests.** `TestADistinctTotalAmongManyFlowsTakesLittleMemory` failed without the fix.
