# Last figures of the fourth release

This supersedes [the figures of the fourth release](figures-of-the-fourth-release.md). Most of the manual's figures were of drafts on busy machines, and neither the peers nor most faults had been timed since the lanes.

Each sitting had a fresh machine with 32 AMD EPYC virtual cores and one disk. Builds took turns, the old one first, each with its own load and benchmark. Cells list the runs in order. No checked verdict was bad.

## First sitting: sizes of cluster

The method is that of the earlier entry: 20 cores for the nodes, 20,000 parcels, 3 s of warm-up and 6 s measured. The idle cluster and the one at 250 events/s a node ran side by side, on 12 cores each.
Over rounds of about 175 s, the cores waited for their host for 2, 16 and 46 s with the old build, and 3, 31 and 36 with the new.

| | `bb9736ec` | `96a6cb07` |
|---|---|---|
| **5 nodes at full speed:** events/s | 192,528; 201,476; 200,554 | 386,306; 361,480; 345,834 |
| µs an event | 28, 27, 27 | 38, 40, 39 |
| MiB | 122, 125, 125 | 153, 151, 155 |
| **20 nodes at full speed:** events/s | 440,276; 413,875; 416,893 | 512,382; 457,521; 460,563 |
| µs an event | 35, 37, 36 | 32, 35, 34 |
| MiB | 99, 99, 100 | 116, 115, 117 |
| **100 nodes at full speed:** events/s | 103,750; 102,799; 107,501 | 217,472; 197,281; 210,850 |
| µs an event | 184, 186, 177 | 85, 93, 88 |
| segments an event | 3.43, 3.43, 3.32 | 0.59, 0.62, 0.60 |
| MiB | 73, 73, 72 | 103, 99, 99 |
| **5 nodes at 33,000/s:** µs an event | 117, 113, 123 | 77, 73, 76 |
| segments an event | 2.85, 2.86, 2.80 | 2.20, 2.20, 2.20 |
| p50, ms | 3.0, 2.9, 3.6 | 9.7, 9.4, 9.6 |
| p99, ms | 6.3, 6.2, 24.4 | 16.2, 15.6, 15.9 |
| MiB | 91, 92, 90 | 109, 109, 108 |
| **5 nodes at 250/s each:** µs an event | 498, 491, 562 | 637, 522, 535 |
| p99, ms | 3.1, 3.3, 3.2 | 4.2, 3.2, 3.3 |
| MiB | 84, 81, 82 | 104, 104, 107 |
| **5 idle nodes:** millicores each | 26.0, 29.7, 32.0 | 21.7, 20.3, 18.7 |
| segments a second each | 56, 55, 59 | 116, 117, 119 |
| MiB | 62, 62, 62 | 79, 94, 82 |

Speed is where it was at `b188c671`. Five nodes at full speed hold 30 MiB more than then, but the unchanged old build also holds 16 more on this machine. We guess that the rest is [the collector's new room](collections-after-a-crash.md).

## Faults

`bench/onemachine --short --duration 6s --seed N` ran three clusters side by side: kills and cuts on 12 cores, pauses and the stutter on 12, and the rest on 8. Cells are the p99s, and then the longest waits, in ms.
In the first sitting we wrongly drove the old nodes with the new benchmark, whose client got no acknowledgement from them. So only the last two columns, from the second sitting, can be compared.
There the cores waited 35, 15 and 33 s in the old rounds, and 96, 10 and 23 in the new, so the first new run was noisy.

| scenario | `96a6cb07`, first sitting | `bb9736ec` | `7508b159` |
|---|---|---|---|
| `kill` | 48, 48, 63; 79, 84, 98 | 56, 39, 43; 98, 67, 69 | 83, 59, 53; 177, 114, 108 |
| `kill-leader` | 45, 43, 35; 84, 68, 84 | | |
| `pause` | 46, 67, 62; 74, 120, 106 | 55, 47, 42; 106, 98, 70 | 83, 72, 59; 137, 138, 117 |
| `pause-leader` | 33, 42, 42; 64, 71, 68 | | |
| `cut` | 58, 53, 64; 119, 107, 134 | 55, 40, 36; 90, 88, 62 | 49, 43, 45; 105, 67, 79 |
| `stutter` | 15, 15, 12; 43, 47, 43 | 9.5, 8.7, 7.6; 57, 30, 24 | 14, 12, 12; 43, 39, 42 |
| `slow-disk` | 28, 26, 30; 47, 88, 46 | 12, 11, 14; 32, 19, 32 | 36, 20, 20; 63, 41, 33 |
| `late` | 22, 23, 18; 63, 80, 66 | 16, 14, 12; 47, 33, 53 | 23, 19, 16; 84, 57, 47 |
| `lossy` | 23, 31, 28; 212, 204, 205 | 11, 11, 10; 197, 202, 200 | 13, 23, 14; 167, 237, 246 |
| before `kill` | 17, 18, 18; 25, 22, 26 | 9.2, 6.7, 7.1; 14, 10, 11 | 35, 19, 18; 48, 26, 23 |
| `kill`: seconds without a copy | 5.8, 6.0, 7.1 | 4.3, 4.7, 4.4 | 7.1, 6.1, 6.8 |
| `kill`: MiB | 134, 134, 138 | 119, 121, 118 | 136, 132, 133 |

A draft's single run had suggested that a kill now costs less. That victim got no events, and the rate was a third of this one. Here every fault's median p99 is worse, by 3 to 26 ms, while the calm one is worse by 12. We did not look for the cause.

## Second sitting: other systems

Two systems ran at a time, each on 16 cores, and the halves swapped in the second round. All had 80,000 live parcels, events of about 600 bytes and one rule.
Rove ran `bench/onemachine --one-rule` for 8 s at 33,000/s, and for 5 s at full speed with `--processes 40 --window 8192`, as [`baseline`](baseline.md) first did. Its CPU includes the senders' and the subscriber's.

Flink 2.2.0 ran a job that buffers by key and follows the edges, with two task managers, a parallelism of four, heap state, ParallelGC, a 1 ms network flush, and exactly-once checkpoints and output each second.
It read files from the page cache: 24 million events at full speed, and then 10 counted seconds at 33,000/s. JetStream 2.14.7 had three servers and four streams of two replicas, synced every two minutes, and checked nothing. Its CPU includes the publisher's.

| | events a CPU-second at 33,000/s | p99 there, ms | events/s at full speed | events a CPU-second there |
|---|---|---|---|---|
| `7508b159`, library | 6,770; 7,143; 6,878 | 18.8, 17.9, 19.6 | 110,800; 112,519; 107,452 | 23,267; 24,039; 21,770 |
| HTTP | | | 307,674; 312,186; 313,382 | 24,600; 24,347; 24,723 |
| `bb9736ec`, library | 5,513; 5,744; 5,480 | 30.8, 7.5, 18.6 | 179,445; 178,564; 180,216 | 29,762; 30,053; 29,407 |
| HTTP | | | 246,494; 250,471; 241,480 | 37,284; 38,038; 37,083 |
| `baseline`, library | lost | lost | lost | 19,119; 18,524; 17,432 |
| HTTP | | | 245,471; 226,964; 244,757 | 36,277; 34,820; 36,815 |
| Flink | 16,113; 16,845; 14,851 | 1,035; 1,036; 1,047 | 1,910,228; 2,046,593; 1,733,893 | 227,319; 251,425; 213,922 |
| JetStream | 3,964; 4,008; 4,020 | 2.3, 2.4, 2.3 | 269,188; 329,115; 280,044 | 21,699; 26,770; 22,609 |

The lost cells ran, but we kept too little of their output. Flink had a verdict that a failure could still repeat after 2.7, 3.5 and 4.0 ms at the p99. Its slowest after a kill took 3.2, 3.4 and 2.3 s.
At 33,000/s Flink held 2,268, 2,254 and 2,297 MiB, JetStream 349, 358 and 362, and rove's largest node 117, 119 and 117.

At that rate rove's nodes take 84 to 88 µs an event, and the load's process, with 1,000 clients, 65 to 69. At full speed over HTTP the nodes take 37 to 38 µs, where both older builds took 24 to 26.
The library's full speed fell by 38% although the nodes used under four cores. We guess that longer waits for an acknowledgement limit a fixed window, and have not tried a larger one.
