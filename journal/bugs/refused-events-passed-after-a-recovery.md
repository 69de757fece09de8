# Refused events passed after a recovery

**Found** by a tester of the core. Two of five nodes were cut off, and refused 50 events, which the others judged `violated` under a stricter rule. Those died. After `rove recover`, all 50 ids were `satisfied`, while the rules were still unconfirmed.

**Cause.** Only intake looked at the confirmation. There were two ways round it:

- A host keeps a copy of each event that it refuses, and folds it once the shard serves.
- A home that is cut off went on logging commits, and a recovery commits the log of the best disk. We saw this one only when the first fix left 21 of the 50 passes.

**Fix.** Every fold of events, by a host or at the home, passes `mayAccept`. That now refuses while the rules are unconfirmed, so it also covers hosts with an older view. Hosts park their events meanwhile, as for a full shard.
It also refuses while the home hears no control leader and its probe of the shard is over a second old. That probe existed, so a cluster with a leader pays nothing.

**The first seconds.** The home needs a few seconds to find itself cut off, and a recovery published what it had logged until then.
Two runs leave the same disks. In one, the lost nodes committed those entries and published their passes. In the other, they judged the same events `overdue`, or by newer rules.

| option | finding |
|---|---|
| Drop the entries beyond what the disk knows to be decided | In the first run that loses acknowledged events which a disk still has. |
| Hold them until the rules are confirmed | They were judged by the old rules all the same. |
| Let the home notice the cut sooner | An event that it logged in the first millisecond is enough. |
| Rewrite the log's end | Other members may have applied more of it, and would all have to be copied to. |
| Log one entry that turns those passes into `state_lost` | Chosen. It gives up a pass of the first run, which a recovery may, on a key that is marked anyway. |

The entry follows the new leader's first one, and the shard serves nobody until it is applied. Readers' cursors were already cut back to the same index.
It spares what the catalog describes, since some leader had committed that. So the catalog's counts stay right. It needs format 6.

The price showed in one seed of 1,500 of `TestRandomFaults`. Two members of a shard were lost with most voters, 0.1 s after a pass was published, and the others had not heard of its commit.
We looked for a proof that nobody had gone on without it, and there is none: in views that were lost, any two members may have gone on alone. The checker now allows `state_lost` for just that case, from a second before the loss until the recovery has ended.

That closed only one way in. Tables that are set aside take in their whole log, and are handed over after a reset, so the same pass came from a returning home and from a spare's log.
Such tables now note how many entries were undecided, and those batches are handed over with no pass. `rove salvage` still prints them as they are.

Deadlines are not held up. They judge only events that a monitor had before the loss.

**Tests.** `TestARefusedEventWaitsForTheRulesAfterARecovery` and `TestHostsThatHaveNotHeardOfARestoreGetNothingJudged`. `TestAnEventThatAHomeLoggedAsItWasCutOffDoesNotPass` and `TestAnUndecidedPassIsNotHandedOver` have the first seconds.
`TestRandomRecoveriesTurnNoTimeoutIntoAPass` fails in 52 of 100 seeds without the fix, and in none with it.
