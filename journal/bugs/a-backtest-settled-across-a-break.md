# A backtest settled across a break

**Found by** the author of the PostgreSQL source in reading, and shown by a tester.

**How it showed.** A slot was dropped with the row `paid` in it. `rove check DIR` under a new rule with an explicit `settle` called that order's `captured` violated. The cluster's own rules agreed with the cluster, since its `unsure` verdicts stand in the history.

**Cause.** The archive had nothing of the connectors' cursors, which name a break's gate.

**Fix.** The archiver's roster has each connector's proofs, and each hour lists the times in which they held. A backtest gives them to the monitor as a home does.

A break is found when its connector returns, but the rows were lost while that was down. The cluster waited for it then, and a backtest can't know of the wait. So a break reaches back to when the cursors last moved.
The last move itself would be too late, since a Kafka reader stores its cursor before it finds the break. So it is one that lies over the pending timeout back. The cost is that a doubt which the cluster settled just before a break is `unsure` in a backtest. A connector that was far behind while it advanced can have lost older rows than that.

**Test.** `TestNoDoubtSettlesInABacktestAcrossAConnectorsBreak`.
