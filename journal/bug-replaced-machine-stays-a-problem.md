# A replaced machine kept `rove status` at 1 for an hour

**Found** by a tester of the operator's tools, as a lead from reading the code. A rolling restart that waited for 0 stood still, and each new leader began the hour afresh.

**Cause.** Every node that was down counted as a problem until the cluster forgot it.

**Fix.** It counts only while it has a seat or a vote, is expected back from a restart, or while anything lacks a copy. It is still listed as down, and the leader still pings it, which is why it is not forgotten sooner.

**Cost.** The exit code no longer shows a dead machine that the cluster has made up for. `rove_cluster_nodes` does.

**Test.** `TestAMachineThatHasBeenReplacedIsNoProblem`, which got a problem in the answer without the fix. The lead had no script.
