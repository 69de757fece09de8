# A backtest counted a try that was never stored

**Found by** the developer who made backtests run by the cluster's clock.

**How it showed.** The last of three nodes took in a post that it could not commit, and stopped. The cluster counted from the retry. The backtest counted from the first try, and gave `violated` for `unordered`, and `satisfied` for `overdue`.

**Cause.** The trace log had tries, and not commits.

**Fix.** [An event is logged as it was stored](../archiving-what-was-stored.md), which also has the cost and what is left.

**Tests.** `TestATryThatTheClusterNeverTookDecidesNoBacktest` and `TestABacktestLeavesOutATryThatTheClusterNeverTook` were expected to fail, and now pass. `TestAnEventIsTracedAsItWasStored` replaces the two tests of the removed arithmetic.
