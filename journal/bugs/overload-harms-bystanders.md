# Overload's bystanders

Recorded by the project (R22, R41 and R52).

## A light sender gets no `inconclusive`

Five real nodes shared two cores of a busy machine. We measured their capacity for 8 s, and sixteen clients then emitted three times that for 60 s, and dropped most of it.
A light client sent 320 pairs under `within: 5s`, and a small post went out every 0.1 s.

| capacity, events/s | pairs satisfied | the light client's longest wait | small posts refused | acknowledged in the flood, events/s |
|---|---|---|---|---|
| 209,000 | 320 | 3.9 s | 0 of 172 | 29,000 |
| 241,000 | 320 | 4.2 s | 0 of 200 | 26,000 |
| 120,000 | 320 | 2.6 s | 0 of 213 | 44,000 |

The wait covers both events of a pair, and that client shared two cores with the flood's. `TestCrowdedKeyMovesInAnOverloadedCluster` passes.

## Throughput falls in a long overflow

We ran that flood again, and read the rate every 5 s. It holds until the clients' notices are full and they begin to send drop filters, and falls from then on. Profiles and logs showed four causes.

- Every filter was a change of the control group's state, and each voter saves all filters with each change.
- Such a change has 2 MiB. Raft and fetches sent it again every 50 to 100 ms to a node that was late with it, ahead of all other frames. Leaders of the control group were replaced, and nodes declared down.
- Every filter began another walk over all monitors.
- The flood's keys never end, and the store gets slower as it grows. With no drops at all, a closed loop went from 180,000 events/s to 110,000 at a million monitors, and to 15,000 in a compaction at 1.8 million.
  So a capacity that is measured on an empty store is the wrong yardstick.

**Fix.** The leader takes filters in at most once a second, once they have a megabyte. No message of over 256 KiB is repeated to a node sooner than its size warrants. Walks rest up to 32 times as long as they took.
A node that is short of CPU [is given time](late-marks-on-a-starved-cluster.md).

**Failed attempt.** A rest in proportion to one shard's walk did nothing, since each of those is short, and a node has hundreds.

**Cost.** A filter is stored up to a second later. While filters keep coming, an idle key's mark comes up to a minute later. An event or a lookup still gets it at once.

**Tests.** Without the fixes, `TestClientsThatOverflowShareChangesOfTheView` had 190 changes in 5 s, and `TestALargeChangeIsNotRepeatedToALateNode` 17 sendings in 0.9 s. `TestWalksForEndlessFiltersTakeLittleOfANode` has the rests.

**Rerun.** Five nodes on two cores were offered 450,000 events/s for 60 s, one run each on a busy machine. In the last 35 s they acknowledged 19,000 a second before the fixes, and 34,000 after, with no change of leader and no node down.

**The rest is open.** A store of that size carries over 100,000 with no drops. The last profile has no one cause: walks, timers of suspected keys, the control group and the collector take 8 to 12% each.
One part that can be counted is that the merged filter travels, twice, and not the report. `TestALastingOverflowCostsLittleMoreThanItsReports` is expected to fail.

## A steady sender waits over 150 ms

**This is open.** In `TestSteadySendersGoAheadOfAFlood` it goes ahead of the queue, but its commit takes as long as any other, and the limiter lets commits take about 200 ms.

**Failed attempt.** We first shortened that target for all.

| `targetScale`, `longTarget` | median and longest wait | a flood at a round trip of 150 ms |
|---|---|---|
| 6 s, 200 ms | 140, 296 ms | 713 events/s |
| 3 s, 100 ms | 85, 161 ms | not run |
| 2 s, 70 ms | 63, 108 ms | 148 events/s |

These are simulated, with one seed. The last row meets the aim, and the other tests of overload pass with it. But a host takes distance for a queue, so a distant cluster would carry a fifth as much, and we left it out.

**Second failed attempt.** We let the target follow the slowest commit of a host's recent calm rounds, down to a third. The test's longest wait was then 107 to 109 ms, and five real nodes on one core acknowledged 5% and 13% less.
A tester of that change then made all disks of five real nodes stall for 0 to 120 ms at a time, under a steady 6,000 events/s. The clients fell 7.8 s behind in 24 s, against 0.2 s without it.
The hosts took slow disks for a queue and shrank their limits below the load, so no calm came in which they could have learnt better.

**Third failed attempt.** A host went back to the old target once its cuts had cost it throughput. These are the longest waits in the simulator, on seeds 1 and 2.

| it goes back at | a steady load on slow disks | a steady sender beside a flood |
|---|---|---|
| never | 6.5 s, 0.6 s | 108, 107 ms |
| 60% of its best rate | 1.7 s, 0.6 s | 109, 252 ms |
| 80% | 0.8 s, 0.6 s | 222, 236 ms |

A cluster that stays behind ends in drops, which is worse than a wait of 300 ms, so we took both out. The real clients were then 0.2 s behind again. `TestASteadyLoadGoesOnWhenAllDisksSlowDown` was 4.8 s behind with the second attempt.
`TestSteadySendersGoAheadOfAFlood` is expected to fail.
