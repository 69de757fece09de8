# The census listed only what the log had

**Found by** a tester of the connectors (sources-6, 7, 8 and 14).

**How it showed.** An unlogged partition, a new child table, a renamed schema, and a table that left while the connector restarted were no breaks. Each made 20 healthy orders `violated`.

**Cause.** The census left out tables that the log lacks, took their leaving for a detach, and watched no schema's name. A cursor's summary left out all tables that had been published since their creation.

**Fix.** The census also lists the unread partitions and children of its tables, but for those that `ONLY` left out. A new one is a break, and while there is any, no start counts and the doubt does not end.
A cursor keeps its summary as it was, so that either release can read it, and gains digests of the published and the other tables up to the newest published one. A table that leaves changes both, and one that is dropped or detached at most one. A single digest would have made each drop a break, and a list of all tables would not be short.
A partition that is attached while empty and filled before the next look is still a break (sources-18), since the catalog can't show that it was empty.

**Cost.** On 5,000 partitions and a busy machine, the quickest look took 47 ms in place of 30. It took 90 in place of 52 while it asked for each table's schema by itself. Dropping a schema's last table while no connector runs is a needless break. So were [two drops](two-drops-were-a-break.md).

**Test.** `TestTablesThatTheLogLosesAreABreakWhetherOrNotAConnectorRuns` and `TestNoStartCountsWhileAChildTableIsUnread`.
