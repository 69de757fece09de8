# No alert fired for a cluster that would not outlive a zone

**Found** by a tester of the operator's tools, who read `deploy/alerts.yml`.

**Cause.** `rove status` exits 1 while voters are behind or too many nodes are in one zone. The metrics show that only in `rove_voters_behind`, which no alert used.

**Fix.** `RoveVotersBehind` fires after ten minutes.

**Test.** `deploy/alerts_test.yml` has it fire, and stay silent for a short failover. It counts one alert too few without the fix.
