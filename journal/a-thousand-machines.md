# A thousand machines

## The questions

These were written before any machine was started.

1. What do about 1,000 one-core machines carry with a p99 under 200 ms, with this release and with `bb9736ec`, and what gives out next?
2. What does the loss of a zone cost there?

One machine can't answer either. Its 32 cores carry 100 nodes at 200,000 events/s, where a packet costs a few microseconds. [The ferry](ferry.md) and [hubs](hubs-under-a-sudden-load.md) are for machines where it costs a hundred, and have met those only in the simulator.
The simulator also charges nothing for [applying views or connecting again](a-lost-zone.md).

We begin with 100 machines at the same rate for each, which is the smallest cluster with rows of ten. It tests the scripts, and shows any fault that does not need 1,000.

## A hundred machines

Each machine had one core, and ran a node and `rove load --join`. The conductor had `--processes 400 --readers 25 --skew 0.4 --warmup 8s`, with `--live` at 0.7 times the rate.
The median machine lost 3 to 18% of its core to its host, and the worst 70%. Each cell is one run of 12 or 15 s, and gives the median and p99 in ms. Every verdict was right.

| events/s | `bb9736ec` | `5b260eb6` | with no hubs | hubs at three times the frames | rounds of at most 6 ms |
|---|---|---|---|---|---|
| 25,000 | 11, 144 | 9, 75 | | | |
| 50,000 | 49, 295 | 92, 182, and again 103, 221 | 13, 134 | 13, 242 | 84, 194 |
| 100,000 | 180, 583 | 111, 306 | 69, 406 | 84, 382 | 99, 244 |

| at 100,000 events/s | `bb9736ec` | `5b260eb6` | with no hubs | rounds of at most 6 ms |
|---|---|---|---|---|
| frames an event | 1.94 | 0.59 | 1.4 | 0.84 |
| the median machine's busy time, % | 69 | 50 | 69 | 57 |

- **The simulator was right that all nodes become hubs.** That happens from 500 events/s each, and costs 80 ms at the median, where the patient ferry alone would do. At 1,000 each it pays, since it keeps a fifth of the core free.
- **No other setting won at both rates.** The two that behave alike at 50,000 had a p99 of 134 and 242, so the noise is as large as any gain. We kept the limits. The trial is "Try other limits for hubs, set by the environment".
- **The load takes as much of the core as the node,** 19% at 1,000 events/s. Each machine builds every parcel that touches it.
- **The conductor had two faults.** A machine that finished early joined the old run again. And a second's p99 was its worst reader's, which among many readers is the maximum.

A zone of 33 was also cut off for 20 s, at 16,000 events/s on the other machines. The run's p99 was 222 ms, and its slowest verdict took 2.2 s.

## Five hundred machines

We asked for 1,000 machines, and no cluster of more than 500 was to be had. So the two questions go to 499 one-core machines and a conductor, and **1,000 were not tried.**
