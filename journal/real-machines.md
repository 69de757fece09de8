# On real machines

**Problem.** The target is 400 machines. We asked for 400 twice, and could never have more than 60, which we gathered a few at a time. So we kept the target's
rate for each machine, 250 events/s, and shrank the fleet. The current figures are in `docs/performance.md`, and the faults in [last-audit.md](last-audit.md).

## At the target's rate for each machine

| machines | commit | p50, p99 to a verdict, ms | a node's cores |
|---|---|---|---|
| 8, of one core | before the tuning of CPU | 7.0, 14.1 and 6.7, 20.3 | about 0.3 |
| 9 | `2a34841` | 9.0, 14.4 and 8.8, 13.0 | 0.165, under a profiler |
| 23 | `023efc2` | 7.7, 15.4 | 0.19 |
| 47 | `023efc2` | 7.2, 12.0 | 0.165 |
| 60 | `e7f3ece` | 7.0 to 7.4, 12.4 to 15.4 | 0.17 |

Neither figure grows with the fleet, since nothing batches even at 9 machines. That is our reason to expect the same at 400, and it is not a measurement.
A verdict crosses the network about eight times, so 7 ms is mostly four round trips.

**A tenth of a core is out of reach with shards on every node.** An event costs 7 frames and 2.6 syncs, and the profile is flat: see [the slowest verdicts](the-slowest-verdicts.md).
The tunnel and the kernel's threads took another 0.45 core on each machine.

## A few holders

| holders | p50, p99, ms | a holder's cores | another node's | all nodes' |
|---|---|---|---|---|
| 60 of 60 | 7.0, 12.4 | 0.17 | | 10.3 |
| 10 of 60 | 11.3, 26.8 | 0.27 | 0.05 | 5.5 |
| 5 of 25 | 10.6, 24.0 | 0.28 | 0.06 | 2.6 |

The simulator had promised a third of the CPU at the same latency. We got half the CPU at twice the p99, because a two-core holder was near its
limit of packets. Larger holders should do better, and we had none. Shards on every node stay the default, since latency comes first.

## Full speed

| machines | events/s |
|---|---|
| 5 | 174,000 at `023efc2`; 163,000 |
| 25 | 328,000 at `023efc2`; 398,000 |
| 47 | 423,000 at `023efc2` |
| 60 | 405,000; 380,000 from two load machines |

Past 25 machines there was no gain. A second load machine changed nothing, and nodes used 0.3 of their two cores. Each machine sent about 30,000 TCP segments a second,
the tunnel's own included, at 25 machines and at 60, and lost up to a quarter of a core to its host. So we take the limit to be packets. It is partly the design's, too:
every host talks to every home, so at 60 machines an event took 5.4 segments, against 1.7 at 25. Placing each node's backups on a few fixed partners would
batch the replication, which is over half of the frames. We weighed that on paper and did not build it: a death would then load those few partners.

## Earlier

On the 8 machines, the audit ran for 70 s at 2,000 events/s through power cuts on one and on all, a partition, a pause and clocks 12 hours apart.
All 15,651 verdicts were right, and none was inconclusive.
