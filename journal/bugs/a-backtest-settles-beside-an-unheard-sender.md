# A backtest settled doubt beside a sender that was not heard

**Found by.** A tester of the archive.

**How it showed.** A process died with its events. Rules that were tried later gave 10 `satisfied` and 10 `violated`, where a cluster gives 20 `unsure`. The same came of a backtest while the cluster was still waiting for a sender. The other way round, with no fault, 10 `satisfied` became `unsure`.

**Cause.** Only the cluster's verdicts on a key said whether everybody had been heard, and no verdict counted as yes. A `*` that a later trigger brought was taken to say that an earlier doubt had not settled.

**Fix.** Each `rove.process` verdict is a loss over the two pending timeouts before it, on all keys and parts, unless the cluster has settled a doubt of that key since.
On a key with a doubt in the archive's last pending timeout, a `satisfied` or `violated` is given only if the cluster has settled that doubt or decided that instance. Otherwise it counts as still to come.
A `*` that was committed with a fresh trigger's verdict says as little of earlier doubt as that verdict does.

**Other ways.** Settling nothing in the last pending timeout is simpler, but withholds verdicts that the cluster has given under the same rules.

**What is left.** This is still inferred from verdicts. A changed rule of the same name may need a doubt that the cluster's did not, and a process may be given up later than two timeouts after its last event. A record from the nodes of who was heard would replace all of it.

**Cost.** A backtest always parses the verdicts of the last hour.

**Test.** `TestNoDoubtSettlesBesideALoss`, `TestADoubtNearTheEndDecidesOnlyWhatTheClusterHas` and `TestAMarkThatATriggerBringsUnsettlesNoEarlierDoubt` (internal/tools/archive).
