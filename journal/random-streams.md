# Scripts that passed under one random stream

It supersedes the finding on `TestTakeoversThatOutpaceTheDisksStarveNoSharedKey` in [reigns](reigns.md), and "it changes nothing in its log" in [commits across an epoch](commits-across-an-epoch.md).

## The problem

Nearly every script has seed 1, and any change to the protocol shifts the draws that follow. A review changed only the stream, and 8 of 439 scripts failed. So a large change met failures that were not its own, and
nobody knew whether those that missed a bound showed a starved writer. The tests now take `-stream`. Under four other streams, 14 scripts failed. Ten assumed something, and four showed faults of the product.
All figures are from the simulator.

## Faults of the product

### The log committed nothing while the lead changed quickly

With a takeover every 5 ms and syncs of 200 ms, a shared key's writers were refused in 17 of 25 streams. We looked in the leases first. But a trace showed all three commits accepted in 3 ms, and then no answer at all.
A member counted acknowledgements for its present ballot and the one before. Those came some twenty of its ballots later, so a commit needed three lucky syncs. Sharing the key had nothing to do with it.

| option | finding |
|---|---|
| A leader keeps the lead until its first entry commits | On paper: the leader that must be replaced is the one that never commits. |
| Keep every former ballot | On paper: it has no bound, and each keeps a waiter for every host. |
| Keep the oldest and the newest | On paper: the oldest may never be answered, since its rival came first. That needs an age or a proof of its death. |
| **The nth former ballot replaces the last with as many factors of 2** | Chosen. It needs no clock and grows with the logarithm. None of 200 streams failed. |

The former leader now also applies what it finds committed. Otherwise each takeover's empty entry would stay in the tail, which takes no commits at 4,096, and no verdict would be published.
It does not in a new epoch, which may be a reset. The log's model had required that only a leader applies an entry first, and now accepts a late commit of the same epoch.

Lookups and commits of large states still wait for a leader that lasts. The test forces its takeovers, and we did not try to bring them about by appeals.

### A control leader kept itself behind

In `TestWaitingHostsLetAShardRecover`, 5 of 18 seeds missed the 3 s, and took up to 3.5 s where we let them run on. In the two that we traced, the shard's home also led the control group. It sent 60 to 140 pings in 200 ms, where 40 are due.
Its iterations were longer than the 50 ms after which a ping is repeated, so it repeated pings whose answers were in its own queue.

Above 32 nodes, a repeat to a node that does not vote now waits twice the latest round trip. The same 18 seeds take 0.7 to 2.2 s. The price is that a node whose ping is lost gets fewer tries before its deadline while round trips are long.

### A crowded key in an overload

In `TestCrowdedKeyMovesInAnOverloadedCluster` one of eight seeds waited 6.1 s, against a bound of 5. No writer starves there. Each host has 200 events waiting and commits about 67 a second, so every event waits about 3 s,
and keys with one writer waited up to 4.9 s. The longest waits were a try that was refused after 3.5 s, and a second that went to the front of the queue.

With the refusal the host forgot that the key was crowded, and so passed through the home's backlog once more to be invited. It now remembers. That seed waits 4.7 s, and 16 seeds wait 3.1 to 4.7 s. The margin is thin, so another seed may still miss.

### Nodes from a backup stopped for good

`TestAnOutgrownBackupThatIsDeclaredLaterJoinsTheOthers` failed in 5 of 24 streams, and in about half before the observers came. The old disks and the newer machines each elected a leader within 11 ms. The old nodes were admitted by theirs,
then took the newer state, and found another process under their names. They stopped, and reported a newer process at their own address.

Such a node now starts again, if the state came whole and has not displaced it. A process that another disk has displaced still stops.

**What is left.** If the old nodes lead for 50 ms before they hear the others, the two clusters mostly stay apart. The declaration then gave up the newer shard and marked its key in 21 of 24 streams. In the others, a node that had the time of both started again, and the nodes had not joined. It is a known issue.

## Scripts that assumed something

| scripts | assumed | now |
|---|---|---|
| four that use `stageApartFromVoters` | a keeper with no vote | A keeper is stopped until its vote has moved. It may lose its seat, so the roles are read again. |
| `TestAResetMarksMonitorsThatAreAheadOfClusterTime` | three keepers with no vote, among 12 nodes | Among 16, five voters always leave three neighbours. |
| `TestEventsThatHoldOneReferenceShareItsFinalNote` | that the node noticed the writer's exit, which is a toss of a coin | It is told. |
| `TestOldDiskDuringAStateRecoveryIsNotTrusted` | that no spare stands in | Neither holder reaches the spares. |
| `TestNodesThatAreUpServeAllKeysBesideAPartialCut` | that a random cut leaves each shard a holder | It draws until one does. The stall looked like a fault of routing, until the view showed both holders down. |
| `TestADeadlineOutlivesAnEntryThatIsDiscarded` | no hand-back within 54 ms | The offer is dropped. |
| `TestAHomeThatFoldsForACrowdSeesOldConflicts` | that no host has the lease | The disks hold the crowd while the conflict comes. Slow disks alone still failed in 1 of 24 streams. |

## What two more streams showed

Streams 7 and 8 ran after these changes, without the slowest scripts. Three more failed, and still do under those streams. So others remain too.

| script | how often | finding |
|---|---|---|
| `TestAnEventThatACutOffNodeHoldsCountsOnlyAfterAShortCut` | 1 of 24 streams, and 8 of 40 runs with other phases and hosts | The answer is acknowledged 0.5 s after the cut heals, and is still `overdue`. We take it that the retry beat the round that spreads its first arrival. A script that forces this is a known issue. |
| `TestADeadlineWaitsForARefusalAtANodeThatHasRestarted` | 1 of 24 | A timely answer is `overdue`. It is a known issue, and its cause is below. |
| `TestNoWriterOfACrowdedKeyStarves`, with 3 writers and 250 ms | 2 of 40 | One writer has 8 acknowledgements to another's 11, where three quarters are asked. The wait that we looked at was 2.1 s, against a bound of 4. |

## What a review found

**Late commits are safe.** A member acknowledges in a ballot only what it took before it promised a later one, and its promise counts entries that are not synced yet. So a quorum of answers in a former ballot meets every later election, however late they come.
The former leader applies only if its log still has that ballot's entry at the index. Commits that were late had been acknowledged before this change too, so only the applying is new.

The model's new rule was wider than that: once any node had committed late, any other could be the first to apply. Now it must be the same node, and the entry that the ballot proposed. 5,000 random runs pass.

| change to `countFormerAck` | the model |
|---|---|
| One answer commits. | Scripts and random runs fail. It is now one of the mutants. |
| It applies in a new epoch too. | Random runs fail at seed 2. |
| It does not look whether the log has the entry. | 1,000 runs pass, with losses and without. A committed entry is never replaced, so that is only a guard. |

**The partial cuts tested less than they said.** Two of the three random cuts left no two nodes that are up without a third that both reach. The draw now asks for such a pair, and the script checks that it is there.

**The refusal at a node that restarts.** The others know when an event was last at a node only from the rounds that reach them. With three of five nodes down, most rounds have a dead carrier. In stream 8 the last one to name the answer began 0.93 s before the refusal,
and the restart lost the exact time. So the others forgot the answer 5.1 s after its refusal, and the retry came after 5.5 s. In stream 0 the gap is 0.15 s. The control leader has no part in it: a script that only drops the node's last rounds fails in all of 40 streams, and passes with a retry after 3 s.
A word could count an event that is still at its node as waiting until its refusal. We did not build that, since the same time orders the events that come back, and bounds the wait for one that never does.

**The three writers.** Nobody starves. In all of 40 streams the gap arises in the first 15 s, and is at most 3 acknowledgements, then and after 200 s (131 to 134 in stream 7). A lease costs its writer a round trip more than a delegation,
and the writer that fell behind had been sent most grants (17, against 4 and 8). Later all three are acknowledged once in 1.5 s. We did not find what brings them into step. A network that has been slow for 30 s changes nothing.
With two writers 3 ms further away, 5 of 16 streams miss the share, with as little as 8 to 12. We took the gap for a matter of the start, but one such run had 29 to 40 after 50 s. That script is a known issue.
