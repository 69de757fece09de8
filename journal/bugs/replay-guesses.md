# What `rove replay` still takes from a file

**Recorded by the project** (R16), as five ways in which a replay can give a wrong verdict.

| case | outcome |
|---|---|
| Spans with no kind were not waited for, with only a note. | Fixed. The file is refused until `--calls` says which it is. `TestTracesThatLeaveTheOrderOpenNeedToBeTold` shows it; it came with the fix, in work that had not landed. |
| Spans with equal times. | Fixed, with [the cut starts](cut-starts-reverse-order.md). |
| Rows of a CSV or XES log with equal times keep the file's order. | Not changed. In these formats the file's order is the recorded order, as the XES standard says, and the times only check it. Where the file had to be sorted, so that its order means nothing, equal times are refused. |
| Times with no zone are read as UTC, and so are an hour out across a change of clocks. | Not changed, but for [a zone that the file does name](zone-column-ignored.md). Nothing in such a file says that the clocks changed, and `--time-zone` is the way to say it. |
| On a cluster, an answer that is sent over the pending timeout after its trigger is `overdue`. | Not changed. It is `inconclusive`, and a cluster can't wait for ever for the rest of a log. Replay sends a long log key by key for this reason. |
