# An orderly stop made one node's `--retain` the cluster's

**Found** by the tester who checks a record of requests. One of five nodes had `--retain 2s`, which rightly changed nothing. All got SIGTERM, that one last, and were started again. The cluster then kept verdicts for 2 s, and all 50 violations were gone.

**Cause.** A timeout changed once all working nodes asked for the same value. The change that let the last other node go still had that node's vote, and in it the odd node was unanimous. The same held if it was the first to be admitted after a stop, or the one that `rove recover` was run on.

**Fix.** The working nodes must also be at least two, and no fewer than the stopped nodes that had asked for the value in force.

**Rejected on paper.** Changing a value only when a process is admitted misses machines that are replaced one by one, and leaves the first to start unanimous.

**Cost.** If more nodes have left in the last hour than are working, a new timeout comes into force only once the cluster has forgotten them.

**Tests.** `TestTheLastNodeToStopDoesNotImposeItsFlags` failed on three and on five nodes without the fix. `TestATimeoutChangesWhenAllMachinesAreReplaced` guards what worked before. The tester's script now keeps 24 h and all 50 violations.
