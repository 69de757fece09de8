# A new cluster passed the late answers of an older backlog

**Found by** a review of the open bugs, which gave it a test.

**How it showed.** Three new nodes got triggers and answers that were an hour old, and 5 s apart under `within: 3s`. All six passed, as they do with `13add524`.

**Cause.** Cluster time began at 1 ns, and no stamp can be earlier. So both events counted from the founding.

**Fix.** A new cluster's time begins at 400 days. That alone would make every timely answer of such a backlog `overdue`, since an answer never counts from before its node's clock became steady.
But nothing has been stamped before the first rules. So a process that gets its view before them takes time for steady since day 200, and later ones learn that from it. An answer that is older still counts from day 200, and its trigger from up to 200 days sooner, so it can only be `overdue`.

| option | finding |
|---|---|
| Negative stamps | 0 means "none" in dozens of fields, and times are stored unsigned. |
| `overdue` for every trigger from before the founding | It makes the first import of any backlog inconclusive. |
| An origin beyond the greatest age, ten years | Sums with `MaxTimeout` come near to overflow. |
| 400 days | Chosen. It is a multiple of every short period, and leaves room for any real backlog. |

**Cost.** A time in milliseconds, as headers and most frames have it, takes six bytes, where it took five from a cluster's fourth day to its 398th. We saw that late: an origin of 100 days would have saved that byte for ten months. One in nanoseconds takes eight, as in any cluster after a week. No format changes, and nodes of `13add524` work in such a cluster. Timely answers of an older backlog can be `overdue` at those.
A cluster that an earlier release has founded keeps its origin, since a step of its time would expire everything.

**What it moved.** Three scripts failed. Two had written a time as so many seconds from zero. `TestAStarvedClusterMarksLostStatesInTime` had met its 27 s with under one turn to spare. It misses them by a turn with an origin of 14 or 35 minutes too, and meets them with 16 or 20.
We took that for its known bug and loosened the test. A second reader found [the cause](marks-waited-for-needless-round-trips.md), and the test is strict again.

**Test.** `TestALateAnswerDoesNotPassInABacklogThatIsOlderThanTheCluster`. On real nodes, six of six late answers were then `overdue` and six of six timely ones passed, also at a node that had restarted.
