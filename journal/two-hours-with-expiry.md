# Two hours with expiry and churn

It supersedes [an-hour-of-churn](an-hour-of-churn.md). That run had no expiry at all, since its monitors never end.

We ran `bench/soak --live 5000000 --rate 6000 --duration 1h --churn 4m --node-arg=--retain=5m fill soak` at `5b260eb6`, and again at `71360e63`.
Half of the events now go to new keys that end and expire. The others wake sleepers, which keep every verdict, so the data grows by design.
Five nodes and the load had five cores of a busy machine, which counts no instructions. The hours replaced 13 and 14 nodes, and every third of those was killed.

No verdict was wrong, missing or doubled, among 22 and 23 million events. **In the second hour the waits stayed flat, but the CPU rose by a fifth, and memory stayed over its budget.**

| minutes | CPU for an event, µs | the median minute's p99, ms | the worst minute's | largest node in the median minute, MiB | kB read for an event |
|---|---|---|---|---|---|
| 1 to 4 | 374; 391 | 21; 16 | 24; 18 | 146; 144 | 4; 4 |
| 5 to 14 | 408; 431 | 107; 19 | 4123; 52 | 161; 157 | 10; 9 |
| 15 to 24 | 416; 448 | 46; 24 | 176; 56 | 172; 162 | 12; 10 |
| 25 to 34 | 406; 495 | 36; 24 | 225; 77 | 164; 159 | 15; 13 |
| 35 to 44 | 456; 470 | 36; 18 | 152; 51 | 168; 164 | 17; 11 |
| 45 to 54 | 488; 484 | 36; 18 | 85; 64 | 168; 160 | 20; 14 |
| 55 on | 457; 451 | 24; 47 | 66; 98 | 168; 169 | 19; 13 |

Each cell has the first hour and then the second. We disturbed the first twice: a `sync -f` stalled the disk in minute 11, and a profiler took a core in minutes 22 to 26.
Other clusters ran on other cores throughout, and a whole test suite from minute 48 of the second hour. Deadlines were at most 4.1 s late, but for 9.3 s in that stall.

## What grows

These are samples of 60 or 150 s between replacements, in percent of a core over all nodes. One percent is 1.6 µs for an event. We have no such sample of the first minutes.

| work | first hour, minute 50 | second, minute 27 | second, minute 49 |
|---|---|---|---|
| merges and erasures | 48 | 31 | 37 |
| pruning spans | 14 | 3.2 | 4.0 |
| reading flagged verdicts | 15 | 10 | 13 |
| sweeps, which find work from minute 6 on | 7.5 | 7.2 | 8.5 |

**Pruning spans was a fault.** In each sweep period, and at each change of home, it read the verdicts of every span. It now reads one that has outlasted n periods with a chance of one in n.
A cursor with a fixed quota would do too, but it would have to be logged, or new homes would never reach the end.

**An erasure** rewrites all tables, here every 2.5 minutes, so it follows their size until it takes a tenth of a node's time. The first hour's tables grew from 1.2 to 3.3 GB.

**The flagged verdicts are still a cost that grows with age.** The oldest node reads them all for the trace logs, and its successor starts again from the first. Our churn always takes the oldest node.
We attribute those reads to it from the code and their timing. It remembers only 4 million keys, so it could start later in the logs. That was not built.

**Memory** follows a process's age more than the data's. A new node had about 120 MiB and the oldest 160, of which about 50 were the program's file on this kernel.
One cause was the logs' spare buffers, which were bounded by their count and had crept to about 4 MB. They are now bounded by bytes. We did not account for the rest.

## The audit's retention scenario

Its short form had shown the disk growing 1.24 times, against a limit of 1.25, in a run that failed. That is one WAL segment of 4 MiB on top of 16, and short forms judge no figures.
The run failed because acknowledgements took 7.6 s on a swamped machine. With `--retain 5s`, clients drop events long before that. It can still fail that way.

Disks don't keep growing. In four minutes at 1,000 events/s, the largest node's WAL had 20 or 24 MiB, and 28 once after the load. Its tables had 0.2 to 0.5 MB from 40 s on, and its trace log under 0.45 MB.

## Other trials of age and size

Each figure is one run on a busy machine, with the load on the same cores. None that ran to its end had a bad verdict.

| trial | aim | `5b260eb6`, three cores | `71360e63`, six cores |
|---|---|---|---|
| A dead node's copies, in times the disk's time | 20 | **108** | **27** |
| their p99, in times the calm one | 3 | **8.6** | **3.4** |
| CPU beside 18 million tombstones, in times a new cluster's | 1.25 | 1.23 | **1.28** |
| the p99 there | 1.75 | **38** | 1.2 |
| a million deadlines among 10 million monitors, s late | 5 | **23** | **11** |
| deadlines there after a restart; a kill, s late | 5; 10 | 2.6; 6.1 | 2.5; 6.1 |

Those aims were set for 8 to 12 cores, which we did not have.

Five nodes on two cores were also offered twice their capacity for a minute, and should then carry 70% of it. The capacity comes from a trial of 8 s, which varied threefold.

| build | capacity, thousand events/s | carried, % |
|---|---|---|
| `5b260eb6` | 34 | 94 |
| `ef09baa5` | 29 | 88 |
| `71360e63` | 63, 22, 25, 47 | **51**, 99, 101, **67** |

So all carried 22,000 to 32,000 events/s, and the misses are the runs with the best trials. Two more of `ef09baa5`, with 26 and 30, were not populated in time.
[Merges that stand aside](a-repair-near-capacity.md) may raise so short a trial. These runs can't tell that from the machine's noise.

## Every minute

Cells are as in the first table. A star marks a minute in which a new node started.

| minute | p99, ms | latest deadline, s | CPU, µs | MiB | kB written | the second hour's disks, MB |
|---|---|---|---|---|---|---|
| 1 | 22; 18 | 0.2; 0.2 | 382; 408 | 146; 142 | 6.0; 6.7 | 1791 |
| 2 | 24; 16 | 0.4; 0.4 | 371; 387 | 144; 142 | 5.2; 5.6 | 1946 |
| 3 | 20; 15 | 0.4; 0.4 | 370; 378 | 145; 145 | 5.7; 5.6 | 2006 |
| 4 | 19; 16 | 0.4; 0.4 | 373; 391 | 146; 146 | 5.4; 5.7 | 2021 |
| 5 | 64\*; 45\* | 4.1; 0.4 | 476; 433 | 154; 162 | 7.6; 8.4 | 2072 |
| 6 | 137; 16 | 0.4; 0.2 | 383; 375 | 150; 148 | 5.4; 5.8 | 2103 |
| 7 | 168; 15 | 0.5; 0.2 | 367; 388 | 151; 151 | 5.0; 6.1 | 2099 |
| 8 | 26; 15 | 0.2; 0.2 | 385; 378 | 157; 152 | 5.3; 6.0 | 2130 |
| 9 | 108\*; 52\* | 4.1; 4.1 | 488; 507 | 165; 167 | 8.0; 8.7 | 2317 |
| 10 | 26; 28 | 0.4; 0.2 | 400; 424 | 156; 157 | 5.2; 5.4 | 2290 |
| 11 | 4123; 19 | 9.3; 0.2 | 382; 425 | 189; 155 | 5.1; 5.8 | 2241 |
| 12 | 106; 18 | 0.4; 0.4 | 370; 447 | 165; 157 | 5.1; 6.3 | 2296 |
| 13 | 161\*; 39\* | 1.1; 0.7 | 419; 483 | 167; 168 | 6.1; 7.1 | 2316 |
| 14 | 30; 14 | 0.5; 0.2 | 407; 449 | 170; 160 | 5.7; 6.3 | 2298 |
| 15 | 24; 17 | 0.2; 0.2 | 406; 445 | 166; 158 | 5.4; 5.8 | 2318 |
| 16 | 24; 15 | 0.4; 0.2 | 406; 459 | 167; 161 | 5.7; 6.5 | 2394 |
| 17 | 70; 56\* | 0.5; 4.1 | 448; 533 | 176; 167 | 6.4; 9.2 | 2876 |
| 18 | 82\*; 34 | 0.7; 0.3 | 512; 464 | 176; 164 | 9.5; 7.0 | 2584 |
| 19 | 23; 28 | 0.2; 0.4 | 417; 426 | 167; 162 | 5.8; 5.7 | 2502 |
| 20 | 28; 18 | 0.2; 0.4 | 404; 444 | 168; 161 | 5.2; 6.0 | 2526 |
| 21 | 28; 33 | 0.3; 0.3 | 402; 448 | 175; 175 | 5.7; 8.1 | 2671 |
| 22 | 145\*; 38\* | 4.1; 0.3 | 468; 453 | 175; 171 | 7.7; 9.0 | 2589 |
| 23 | 176; 11 | 0.8; 0.2 | 362; 369 | 176; 152 | 6.6; 6.9 | 2584 |
| 24 | 63; 21 | 0.5; 0.3 | 330; 443 | 163; 158 | 4.6; 6.2 | 2662 |
| 25 | 89; 19 | 0.5; 0.2 | 340; 438 | 167; 162 | 4.6; 6.0 | 2685 |
| 26 | 225\*; 28\* | 1.4; 0.9 | 399; 466 | 168; 154 | 5.9; 7.9 | 2710 |
| 27 | 38; 26 | 0.3; 0.2 | 402; 467 | 163; 150 | 6.3; 6.5 | 2679 |
| 28 | 35; 22 | 0.3; 0.2 | 383; 509 | 159; 159 | 5.9; 5.8 | 2756 |
| 29 | 44; 30 | 0.3; 0.4 | 413; 511 | 164; 160 | 5.4; 6.0 | 2747 |
| 30 | 32; 74\* | 0.2; 4.1 | 406; 579 | 168; 168 | 5.5; 10.1 | 3182 |
| 31 | 99\*; 18 | 4.1; 0.2 | 506; 482 | 179; 159 | 8.7; 7.3 | 2909 |
| 32 | 33; 17 | 0.2; 0.2 | 388; 477 | 161; 158 | 6.1; 6.9 | 2897 |
| 33 | 30; 17 | 0.2; 0.4 | 409; 475 | 164; 156 | 6.5; 6.8 | 2911 |
| 34 | 31; 77\* | 0.2; 0.5 | 411; 546 | 161; 176 | 6.5; 10.2 | 3551 |
| 35 | 75\*; 51 | 0.5; 0.4 | 461; 511 | 175; 176 | 7.7; 8.3 | 3208 |
| 36 | 152; 16 | 4.1; 0.2 | 421; 448 | 170; 155 | 7.0; 6.4 | 3131 |
| 37 | 33; 22 | 0.2; 0.2 | 425; 448 | 163; 157 | 5.8; 7.4 | 3183 |
| 38 | 30; 37\* | 0.4; 1.1 | 443; 488 | 166; 163 | 6.2; 7.0 | 2657 |
| 39 | 71\*; 19 | 1.0; 0.2 | 409; 481 | 169; 167 | 5.8; 8.2 | 3056 |
| 40 | 40; 18 | 0.3; 0.2 | 477; 440 | 162; 157 | 7.0; 6.1 | 3153 |
| 41 | 21; 17 | 0.2; 0.4 | 448; 451 | 167; 164 | 5.8; 7.1 | 3196 |
| 42 | 26; 14 | 0.2; 0.2 | 451; 446 | 172; 157 | 6.8; 7.5 | 3196 |
| 43 | 23; 42\* | 0.2; 0.5 | 465; 537 | 167; 176 | 6.5; 12.4 | 3487 |
| 44 | 98\*; 13 | 4.1; 0.2 | 562; 445 | 177; 165 | 8.2; 7.4 | 3397 |
| 45 | 46; 18 | 0.3; 0.2 | 519; 395 | 175; 166 | 10.1; 7.1 | 3329 |
| 46 | 19; 16 | 0.2; 0.2 | 428; 434 | 168; 159 | 6.5; 7.4 | 3320 |
| 47 | 27; 40\* | 0.2; 4.1 | 420; 563 | 170; 184 | 6.6; 11.8 | 4097 |
| 48 | 67; 14 | 0.5; 0.2 | 474; 466 | 181; 164 | 8.5; 8.2 | 3476 |
| 49 | 63\*; 13 | 0.4; 0.2 | 576; 465 | 179; 157 | 9.4; 7.5 | 3488 |
| 50 | 24; 21 | 0.2; 0.2 | 461; 504 | 166; 156 | 7.3; 6.3 | 3405 |
| 51 | 45; 64\* | 0.2; 1.2 | 500; 553 | 169; 159 | 5.1; 7.7 | 3381 |
| 52 | 24; 19 | 0.2; 0.4 | 460; 491 | 163; 164 | 5.2; 6.9 | 3595 |
| 53 | 85\*; 15 | 1.2; 0.2 | 534; 478 | 167; 160 | 7.9; 6.9 | 3564 |
| 54 | 25; 18 | 0.2; 0.2 | 511; 496 | 168; 161 | 7.2; 7.1 | 3612 |
| 55 | 23; 16 | 0.2; 0.2 | 430; 482 | 167; 157 | 4.9; 6.8 | 3670 |
| 56 | 24; 74\* | 0.2; 0.5 | 443; 627 | 167; 182 | 6.5; 12.9 | 4134 |
| 57 | 58; 68 | 0.3; 0.3 | 531; 413 | 183; 170 | 8.7; 6.0 | 3947 |
| 58 | 66\*; 98 | 4.0; 0.6 | 575; 339 | 181; 168 | 10.1; 4.9 | 3902 |
| 59 | 22; 31 | 0.2; 0.4 | 426; 404 | 170; 169 | 7.1; 4.8 | 3861 |
| 60 | 20; 63 | 0.2; 0.5 | 458; 480 | 172; 191 | 8.2; 9.0 | 4728 |
| 61 | 24; 59\* | 0.2; 4.1 | 391; 490 | 166; 190 | 4.8; 10.2 | 4157 |
| 62 | 18; 19 | 0.2; 0.2 | 401; 445 | 162; 163 | 6.7; 7.8 | 4066 |
| 63 | -; 20 | -; 0.2 | -; 391 | -; 163 | -; 5.8 | 3995 |
| 64 | -; 18 | -; 0.4 | -; 419 | -; 170 | -; 9.2 | 3994 |
| 65 | -; 47 | -; 0.2 | -; 472 | -; 159 | -; 9.8 | 4018 |
