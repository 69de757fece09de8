# The status was 0 while nodes were leaving or about to restart

**Found** by a tester of the operator's tools, at `4e200e32`, in two forms.

Three of six nodes got SIGTERM, and `rove status` exited with 0 while they had all copies of 340 shards. And right after `rove restart`, the process that was about to exit answered 0, so a rolling restart went on too soon.

**Cause.** A leaving node's copies count, and a node that is up was never a problem.

**Fix.** The status names each node that is leaving while [its disk is needed](../when-a-disk-may-go.md), that has verdicts to hand over, or that is restarting. A node also says so of itself from the signal on, since the view lags.

**Test.** `TestANodeThatIsAboutToGoIsAProblem`.
