# No alert fired for the drops of a long outage

**Found** by a tester of the operator's tools, with a real Prometheus. After an outage of 10.5 minutes a client reported 4,545 dropped events, and `RoveEventsDropped` never fired.

**Cause.** The report came before the first scrape, so the series began at 4,545 and never rose. `RoveConflicts` had the same gap.

**Fix.** Both also fire for a count above 0 whose series is under ten minutes old.

**Cost.** After a gap in the scrapes, they fire once more for a node that has counted some since its start.

**Test.** The last case of `deploy/alerts_test.yml` fails without the fix. The run with a real Prometheus was not repeated.
