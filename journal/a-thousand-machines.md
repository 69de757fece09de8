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

The new build was `8b9efabc`. The conductor had `--machines 495 --processes 1980 --readers 123`, and was otherwise as above. Each row is a new cluster, in the order in which they ran. Cells give the median, the p99 and the slowest verdict of 15 s, in ms.

| build | 100,000 events/s | 200,000 | 250,000 | 500,000 | 1,000,000 |
|---|---|---|---|---|---|
| new | 8, 48, 309 | 13, 138, 633 | 44, 263, 1,426 | 126, 308, 2,049 | 2,202, 5,255, 8,151 |
| old | 9, 78, 1,178 | 432, 3,166, 7,873 | | 23,200, 40,239, 46,957 | |
| new | 8, 51, 910 | no report | | no report | |
| old | 8, 53, 862 | 252, 927, 3,348 | | | |
| new | 9, 55, 559 | 45, 259, 1,664 | | 132, 316, 1,158 | |
| old | no report | no report | | | |

Four machines vanished, three by the end of the fourth row and one by the end of the last. We do not know why; none had used a quarter of its memory when we last looked.
A conducted run can't go on without a machine that has joined it, so that is probably what cost four reports, but we kept no logs to show it. Those time-outs also shifted a second trial of a zone's loss past its cut, so it is left out.

The old build carried 201,000 of its 500,000 events/s, and gave 5,278 inconclusive verdicts. Every other verdict was right.

| the median machine | old at 100,000 | new | old at 200,000 | new | new at 500,000 | at 1,000,000 |
|---|---|---|---|---|---|---|
| busy, % | 43 | 33 | 65 | 49 | 50 | 65 |
| taken by its host, % | 3 | 1 | 22 | 3 | 2 | 5 |
| the node's part, % | 12 | 10 | 15 | 14 | 18 | 26 |
| frames an event, over all machines | 4.1 | 2.3 | 5.5 | 2.3 | 0.60 | 0.32 |
| bytes an event | 560 | 900 | 660 | 920 | 1,720 | 2,390 |

### Ten minutes at 500,000 events/s

That is the target's rate for each machine. All 38,181,343 verdicts were right. The median was 126 ms, the p99 313 and the slowest 5,808.
For seven minutes no second's p99 passed 660 ms. In the last three, some reached 1.9 s, while the median machine's CPU hardly moved. We did not find out why. The readers, which keep all their times, and the stores' first large merges are the suspects.

### What gives out next

- **Waiting does, and not CPU.** A cluster of hubs has a median of 126 ms on machines that are half idle, and it took nearly twice that load. To meet 200 ms, a verdict must cross fewer rounds. Rounds of 6 ms gave a fifth on 100 machines, in one run.
- **The worst stretch lies between the two ways,** at 400 to 500 events/s for each machine. Most nodes are still direct there, so machines are as busy as at twice the rate, and homes change about 80 times a second.
- **Connections still grow with the fleet.** Each node had 530.

### A zone's loss

Zone c, with 166 machines, was cut off for 20 s. 330 of the others emitted 33,000 events/s. The new cluster had just had the ten minutes, and its leader was in that zone. The old one's was not. These are the p99s of the seconds from the cut on, in ms.

- **New:** 2,000, 5,200, 4,900, 4,100, 2,700, 2,000, 950, 400, 280, 590, 350, then 39 to 220 for 13 s, and at the healing 1,100, 3,500, 2,700, 1,500, 700.
- **Old:** 120, 930, 680, 280, 720, then 1,800 to 7,400 for 22 s, and 680.

[The simulator](a-lost-zone.md) had promised under 300 ms. The new build did get over the loss while it lasted, which the old one did not. But its bad seconds match the 5.2 s that the cut took to reach all machines, and the 6.6 s of the healing.
Our guess is that a home that some machines still reach is not replaced, and that too many links are cut for detours. We did not test that, and did not count the changes of members. Some links were still missing after the old build's run, which may have counted against it.
