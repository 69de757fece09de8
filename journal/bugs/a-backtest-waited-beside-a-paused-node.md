# A backtest waited for a paused node for longer than the cluster had

**Found by** the developer who let a logged hold last over 10 s, by reading.

**How it showed.** Sixty answers lay in a node that was paused for 12 s. The cluster gave 60 `overdue` and 60 `violated`, and the backtest 60 `satisfied` and 60 `unordered`.

**Cause.** On waking, the node logged its own stale watermark. It can't tell whether the others have waited for it, as they do if all were paused.

**Fix.** A record says which part of its hold is sure, since the monitor still had such a deadline, and which is only a lack of news. Each node remembers the spans in which deadlines were punctual, and the hour's summary has their union. The unsure part ends where any node was punctual.
The monitor's word alone would not do, since a rule that is being tried has deadlines that the cluster never had. A record in each second of the log would make an idle node write.

**Cost.** A fold looks for the next deadline only if one of its events is over 0.25 s old. The spans are in memory, so if all nodes restart before an archiver has read them, the paused node's word counts as before.

**Test.** `TestAPausedNodesHoldEndsWhereTheOthersWentOn`. On real nodes, pauses of 12 s and of 4 s now give the cluster's verdicts.
