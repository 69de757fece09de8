# No alert fired for the drops of a long outage

**Found** by a tester of the operator's tools, with a real Prometheus. After an outage of 10.5 minutes a client reported 4,545 dropped events, and `RoveEventsDropped` never fired.

**Cause.** The report came before the first scrape, so the series began at 4,545 and never rose. `RoveConflicts` had the same gap.

**Fix.** Both also fire for a count above 0 that differs from the last one that was scraped up to ten minutes ago, or has none in the day before that.

**A first fix that raised false alarms.** It fired for any series with no sample ten minutes ago. A tester of that fix showed that one missed scrape was then enough to report drops that were days old.

**Cost.** A new Prometheus, or one that has missed a whole day, reports a node's old counts once.

**Tests.** The last two cases of `deploy/alerts_test.yml` fail without the fix and with the first one. The run with a real Prometheus was not repeated.
