# Refused events passed after a recovery

**Found** by a tester of the core. Two of five nodes were cut off, and refused 50 events, which the others judged `violated` under a stricter rule. Those died. After `rove recover`, all 50 ids were `satisfied`, while the rules were still unconfirmed.

**Cause.** Only intake looked at the confirmation. There were two ways round it:

- A host keeps a copy of each event that it refuses, and folds it once the shard serves.
- A home that is cut off went on logging commits, and a recovery commits the log of the best disk. We saw this one only when the first fix left 21 of the 50 passes.

**Fix.** Every fold of events, by a host or at the home, passes `mayAccept`. That now refuses while the rules are unconfirmed, so it also covers hosts with an older view. Hosts park their events meanwhile, as for a full shard.
It also refuses while the home hears no control leader and its probe of the shard is over a second old. That probe existed, so a cluster with a leader pays nothing.

**What stays.** The home needs a few seconds to find itself cut off, and a recovery still publishes what it logged until then. Its disk is the same as if the lost nodes had committed and published those entries, so dropping them could lose a verdict that was read.
Turning their passes into `state_lost` would be safe, but means rewriting a log during a reset. We have not tried it.

Deadlines are not held up. They judge only events that a monitor had before the loss.

**Tests.** `TestARefusedEventWaitsForTheRulesAfterARecovery` and `TestHostsThatHaveNotHeardOfARestoreGetNothingJudged`. `TestAnEventThatAHomeLoggedAsItWasCutOffWaitsForTheRules` is expected to fail.
