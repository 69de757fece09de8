# A commit that nobody saw counted

**Found by** a tester of the connectors (sources-1 and sources-2).

**How it showed.** A commit waited for its synchronous standby, and a failover undid it. Its rows had been judged, so 20 orders that were paid once were `violated` as paid twice. And when `synchronous_standby_names` became `*` beside a running connector, the database's commits waited for rove.

**Cause.** The reader stopped waiting for a commit to show after 200 ms, because that commit might be waiting for the connector itself. The setting was checked only at a spell's start.

**Fix.** Rows wait until a query's snapshot shows their transaction, with no limit. Every look reads the setting, and ends the spell if it has `*` or the connector's name. A connector could also read on under `*` by never reporting a position, but its slot would then advance only between streams, and that was not built.

**Cost.** Later commits are read only after one that waits. The source stands still while the setting has `*`, and commits may wait for it for one look of 200 ms.

**Test.** `TestACommitThatWaitsForItsStandbyIsNotRead` and `TestAConnectorLeavesBeforeItIsTakenForAStandby`.
