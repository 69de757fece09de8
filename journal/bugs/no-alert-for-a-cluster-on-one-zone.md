# No alert fired for a cluster that would not outlive a zone

**Found** by a tester of the operator's tools, with a real Prometheus and zones of three, one and one machines.

**Cause.** `rove status` exits 1 while voters are behind or too many nodes are in one zone. The metrics show that only in `rove_voters_behind`, which no alert used.

**Fix.** `RoveVotersBehind` fires after ten minutes. A second cluster with the same seeds had no metric at all, and now has `rove_troubled` and `RoveNodeTroubled`.

**Test.** `deploy/alerts_test.yml` has both fire, and fails without them. `TestWhatTroublesAWorkingNodeIsAProblem` has the metric.
