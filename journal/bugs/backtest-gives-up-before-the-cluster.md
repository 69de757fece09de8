# A backtest gave up on a missing event before the cluster did

**Found by.** A tester of the archive.

**How it showed.** After posts that were 9 s old, about 200 of 6,900 verdicts differed between the cluster and `rove check` on its archive. Most were `missing_event` in the backtest.

**Cause.** A cluster waits past `--pending-timeout` after a sender's backlog, an overload or an outage. The backtest knew of none of them.

**Fix.** The archive has the cluster's `missing_event` verdicts, and so the times at which it gave up. A wait whose end would have given a verdict there lasts until that verdict: the trigger's own, or else the key's `*` (`engine/check/waits.go`).
With no such verdict, it lasts until the key's last event. On a busy key that is renewed window by window, up to the cluster's own bound of ten timeouts.
Only the waits of unready events move. A cutoff comes from its trigger's stamp, so a late answer stays late.

**Other ways.** These were not built. Working the backlog out from the events' ages would miss an overload and an outage. One time for the whole key would end a later trigger's wait with an earlier one's.

**Rerun.** Each row is one run on three real nodes, with about 6,900 verdicts, and both builds judged the same archive.

| case | verdicts that differed before | after |
|---|---|---|
| Old posts, two seeds | 200 and 208 | 0 and 0 |
| No old posts | 0 | 0 |
| All nodes stopped for 12 s | 333 | 48 |
| All nodes paused for 12 s | 84 | 84 |

None of the 48 is `missing_event`. The cluster's clock stood during the stop, so it passed 43 answers that the backtest calls `overdue`. That was [another bug](backtest-counts-an-outage.md).
The pause shifted the posts towards the deadlines, and the cluster gave up first. In the four keys that were looked at, the event came 0.3 s past its deadline.

**What is left.** On a key that has its `*` already, the cluster says nothing when an event that is no trigger times out, so that wait keeps its usual length.

**Test.** `TestABacktestWaitsAsLongAsTheClusterDid` compares with a monitor that extends its waits at random. `TestALongerWaitPassesNoLateAnswer` checks each pass against the stamps (both in internal/engine/check).
`TestABacktestWaitsForASenderThatIsCatchingUp` (internal/tools/archive) goes through the files.
