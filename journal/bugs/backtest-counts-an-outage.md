# A backtest counts the time in which the cluster was down

This bug is open.

**Found by.** A tester of the archive.

**How it showed.** Three real nodes were stopped for about 12 s among random posts. Then 48 of 7,042 verdicts differed between the cluster and `rove check` on its archive.
The backtest gave `overdue` for 43 that had passed, `violated` for three `unordered` ones and `satisfied` for a fourth, and it added one `*` verdict.

**Cause.** Cluster time leaves an outage out. A trace log dates its events by the wall clock (`storage/tracelog/log.go`), the archive keeps that as `arrived`, and `check.History` runs its monitors by it. Nothing in an archive says how much was left out.

To confirm that, all times after the stop were moved back in a copy of that archive. It had no arrival for 14.2 s.

| moved back by | verdicts that differ | of those, `overdue` in the cluster and passed by the backtest |
|---|---|---|
| nothing | 48 | 0 |
| 10 or 11 s | 10 | 0 |
| 12 or 12.5 s | 3 | 0 |
| 13 s | 56 | 53 |

The last three are timely answers under `order: any` that the backtest calls `overdue`. They were not explained.

**Why there is no small fix.** The table shows that a guess from the silence passes late answers, as soon as it is a second too long.
`View.Outages` is no safe source either. It has only the last four, no wall time of their beginnings, and `MaxTimeout` as the length if no disk could tell.

**What a fix needs.** The trace log and the archive would keep cluster time beside the wall clock's, which would then serve only for display, gaps and `--since`.
The verdicts that a backtest reads need that time too, and an age that spans an outage must be cut as `Host.stamp` cuts it. None of this was built.

**Test.** `TestABacktestLeavesOutTheTimeInWhichTheClusterWasDown` (internal/verify/e2e) is expected to fail. It shows the `overdue` case on real nodes.
