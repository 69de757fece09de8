# Figures of format 6

These are the single runs behind [the manual's figures](../docs/operating/performance.md), beside the release `5a0151f3` ("old"), with the next bottleneck of each miss.
Each sitting had a fresh machine with 32 AMD EPYC virtual cores and one disk. Builds took turns, the old one first, and cells list the runs in order.
Clusters often ran side by side on cores of their own (`taskset`, each with its own `ROVE_SPOOL`). Busy neighbours raise the CPU for an event, so compare only within a row.
Kestrel had the seeds 601 to 603, which nothing was tuned to. "µs" is the nodes' CPU for an event.

## The default workload

The new build is `b0c57454`. `bench/onemachine --short --duration 6s` had all 32 cores. The cores waited 78 s for their host in the first old run, and 36 s in the second new one.

| scenario | figure | old | new |
|---|---|---|---|
| `stream-full` | thousand events/s | 525, 668, 659 | 816, 837, 840 |
| | µs | 33.6, 32.1, 32.2 | 23.7, 23.9, 23.9 |
| `client-full` | thousand events/s | 236, 307, 298 | 412, 407, 400 |
| | µs | 55.7, 49.1, 50.8 | 31.1, 31.8, 33.1 |
| | the load's µs | 32, 24, 26 | 20, 21, 22 |
| | largest node, MiB | 162, 183, 173 | 222, 240, 225 |
| `kill` | calm p99, ms | 20, 17, 18 | 55, 54, 55 |
| | slowest verdict, ms | 150, 131, 172 | 99, 92, 112 |
| `pause` | the same | 380, 329, 343 | 93, 97, 113 |
| `cut` | the same | 369, 350, 318 | 114, 100, 101 |

`66dd9a01` ran these on a noisy machine, with no other build beside it. It carried 641, 722 and 614 thousand events/s by stream, and 316, 369 and 307 by library. Its slowest verdicts took 85, 104 and 109 ms after a kill, 101, 94 and 103 after a pause, and 105, 100 and 106 after a cut.
On a quiet machine it then carried 800, 859 and 844 by stream, in turn with `b0c57454`'s 783, 797 and 841. By library it had 402, 416 and 410, against 383, 408 and 401. So those lower rates were the machine's.

`baseline` (`4ca292d0`) ran after each run of `b0c57454`, with the same sizes.

| | thousand events/s: `baseline` | new | µs: `baseline` | new |
|---|---|---|---|---|
| `client-full` | 281, 255, 280 | 412, 407, 400 | 50, 53, 51 | 31, 32, 33 |
| `http-full` | 333, 319, 354 | 818, 681, 816 | 20.5, 21.0, 19.3 | 24.4, 25.5, 24.3 |

Fixed rates were `client-10k --warmup 14s --duration 8s --processes 50 --rate R`, with 3,000, 12,000 and 20,000 live parcels, side by side. [The 100 nodes](one-forwarding-layer.md#a-hundred-processes) ran alone.

| events/s a node | µs: old | new | times less | aim | new p99, ms |
|---|---|---|---|---|---|
| 250 | 621, 584, 604 | 207, 247, 230 | 2.6 | 4 | 52, 124, 53 |
| 1,000 | 306, 285, 286 | 81, 93, 82 | 3.5 | 4 | 53, 158, 53 |
| 5,000 | 99, 86, 87 | 34, 35, 35 | 2.5 | 4 | 54, 142, 54 |
| 250, among 100 nodes | 477, 463, 460 | 192, 188, 186 | 2.5 | 3 | 54, 54, 54 |
| none: millicores of `rove up`'s nodes | 28.1, 28.6, 28.1 | 9.2, 9.1, 9.2 | 3.1 | | |

With nothing busy beside them, idle nodes took 19.9, 20.5 and 20.4 millicores before, and 9.3 and 9.4 at `a36d39e5`. A third new cluster was not running when it was measured, and its output was not kept.

**Every aim for cost is missed.** We took no new profiles, so these bottlenecks are from earlier ones and from arithmetic.

| miss | next bottleneck |
|---|---|
| full speed | [No function stands out](a-flat-profile.md), and 14 µs lie outside the protocol. A million a second would need 27 cores by stream, and 53 by library. |
| 250 and 1,000 a second | A node takes 58 and 82 millicores, so about 50 are the beat's own wake-ups, frames and syncs, whatever the rate. |
| 5,000 a second | The aim of 22 µs is below the cost at full speed. |
| 100 nodes | [An event takes 2.3 frames and 1.6 wake-ups](one-forwarding-layer.md#a-hundred-processes), in the model. |
| idle | [Sleeping and waking, and then frames.](an-idle-node.md#the-result) |
| small posts | A sender who waits [takes nodes off the beat](beat.md#senders-that-wait), so few posts share a wake-up or a sync. |

## Do the gains hold?

The new build is `4ac51421`. Five clusters ran at once, on three to eight cores each. Scenarios are those of `bench/onemachine --short --duration 6s`.

| load | figure | old | new |
|---|---|---|---|
| `http-full` | thousand events/s | 192, 187, 199 | 253, 259, 268 |
| | µs | 34, 35, 33 | 25, 24, 23 |
| the same, `--shape deciding` | thousand events/s | 122, 115, 120 | 170, 170, 174 |
| | µs | 54, 57, 55 | 38, 37, 36 |
| `http-100k --shape onward` | µs | 53, 51, 52 | 44, 44, 44 |
| | p99, ms | 172, 83, 115 | 40, 38, 52 |
| `http-33k`, whose small posts wait | µs | 128, 131, 129 | 119, 121, 121 |
| | events a CPU-second | 5,800; 5,642; 5,738 | 6,159; 6,011; 5,947 |
| | p99, ms | 87, 13, 13 | 10, 11, 13 |
| `shared-key`, with 50 writers | µs | 86, 87, 83 | 54, 54, 56 |
| | the hot key's p99, ms | 33, 36, 27 | 61, 58, 63 |
| the same, `--via http` | µs | 126, 127, 125 | 120, 119, 116 |
| `bench/soak --live 10 --rate 3000 endless` | µs | 379, 437, 392 | 406, 392, 394 |
| the same at 40,000/s | µs | 109, 110, 110 | 95, 94, 93 |
| | p99, ms | 412, 289, 1,533 | 361, 323, 2,472 |
| `bench/soak --live 200000 --post 25 fill full` | thousand events/s | 74, 67, 73 | 149, 152, 146 |
| the same with `--post 1` | | 13, 22, 23 | 30, 26, 22 |
| forks of up to 30 | thousand events/s | 228, 240, 262 | 323, 337, 302 |
| | µs | 21, 24, 23 | 14, 16, 16 |
| forks of up to 500 | thousand events/s | 290, 259, 271 | 308, 301, 325 |
| | µs | 18, 18, 18 | 15, 14, 14 |
| `rove emit` of 600,000 events under 3,000 rules | seconds | 6.2, 6.1, 5.4 | 5.1, 4.4, 4.6 |
| | µs | 36, 36, 32 | 25, 20, 23 |
| `BenchmarkKafka`, by tokens | thousand records/s | 110, 114, 135 | 122, 119, 130 |
| | the same for a CPU-second | 83, 87, 101 | 92, 87, 92 |
| by the log, with a busy key | thousand records/s | 36, 37, 41 | 44, 47, 39 |
| | the same for a CPU-second | 59, 61, 68 | 65, 77, 63 |
| `BenchmarkSpans` | thousand spans/s | 20.8, 20.6, 22.4 | **16.9, 17.5, 17.0** |
| | the same for a CPU-second | 17.1, 17.8, 22.2 | 18.2, 18.9, 18.6 |
| lookups, one after another | ms each | 2.4, 2.2, 2.0 | **4.8, 4.7, 5.2** |
| 32,000 lookups, 32 at once | seconds | 7.2, 6.8, 6.6 | **9.5, 9.7, 9.6** |

- **Forks** came from a script. A key's first event is followed by one from each of many sources, which five `rove emit` send to five nodes, and its last event follows them all. Widths have a Pareto distribution. Only the number of verdicts of each outcome was checked. An earlier sitting, on smaller inputs, had forks of 500 at 18.5 and 16.2 µs before, and at 20.8, 15.5 and 15.5 now.
- **The 3,000 rules** and the lookups are `bench/interfaces -entities 300` of `5a0151f3`, with `-binary`. It compares all verdicts with those of `rove check`.
- **The connectors** are `go test ./internal/tools/connect -run - -bench NAME -benchtime 200000x`.

### Two losses, and their fixes

Spans and lookups lost speed at no more CPU, so they were waiting. Both have a caller who waits for each answer, and neither told the node so, which kept to [the beat](beat.md#senders-that-wait). These runs had 16 cores.

| | `141e903e` | with both fixes |
|---|---|---|
| thousand spans/s | 17.1, 16.8, 16.9 | 22.2, 21.8, 20.5 |
| a lookup, ms | 4.7, 4.9, 4.9 | 1.7, 1.6, 1.8 |
| 32,000 lookups, s | 8.7, 8.7, 8.8 | 6.3, 5.4, 6.7 |
| the nodes' CPU for those, s | 18.5, 19.1, 19.4 | 21.9, 20.1, 26.2 |

### Libraries

`go run ./bench/quiet -tree CHECKOUT -for 6s` ran all four on four cores, beside four busy clusters. These are µs of the program's own CPU for an event.

| library | events/s | old | `4ac51421` | times less, by medians |
|---|---|---|---|---|
| Go | 25 | 273, 303, 276 | 108, 163, 140 | 2.0 |
| | 100 | 216, 183, 160 | 32, 37, 47 | 4.9 |
| | 500 | 299, 334, 294 | 57, 43, 41 | 7.0 |
| Python | 25 | 925, 875, 890 | 335, 441, 410 | 2.2 |
| | 100 | 791, 716, 662 | 318, 273, 345 | 2.3 |
| | 500 | 368, 390, 315 | 187, 153, 153 | 2.4 |
| Node.js | 25 | 449, 358, 405 | 145, 210, 218 | 1.9 |
| | 100 | 289, 291, 204 | 140, -37, 138 | 2.1 |
| | 500 | 167, 189, 142 | 110, 107, 87 | 1.6 |
| Java | 25 | 2,996; 1,607; 2,582 | 29, 80, 137 | |
| | 100 | 759; 1,598; 589 | 2,401; 1,445; 1,799 | |
| | 500 | 197, 262, 168 | 28, -50, 11 | |
| Java alone, with `-rates 500,100,25` | 25 | 905; 954; 2,580 | 94; 75; 2,795 | 10 |
| | 100 | 507; 1,853; 482 | 59, -103, 130 | 9 |
| | 500 | 245, 228, 208 | -44, 55, 51 | 4.5 |

A figure is a difference of two runs, so noise can make it negative. Java's rise at 100/s looked like a loss, but went when the rates ran in another order. It is probably one compilation of about a second.

## Ten million sleeping monitors

`bench/soak --live 10000000` had 16 cores for five nodes and the load. After `fill`, it ran `--duration 3m full` on the same disks, beside the peers below.
We kept only the end of the output, which is the third minute. Its rates are derived from its cores and µs, and we did not see the first two minutes' counts of bad verdicts.

| the third minute | old | `4ac51421` |
|---|---|---|
| µs | 129, 112, 125 | 55, 53, 53 |
| thousand events/s | 102, 119, 102 | 211, 219, 219 |
| largest node, MiB | 231, 223, 217 | 254, 249, 250 |
| bytes read for an event | 8,395; 8,435; 8,265 | 3,780; 3,772; 3,784 |

Another sitting ran `--lead 12s --duration 4s fill idle calm due`. Its new build is `141e903e` with the two fixes above.

| | old | new |
|---|---|---|
| `fill`, thousand events/s | 302, 300, 288 | 487, 485, 406 |
| `fill`, µs | 43, 44, 46 | 24, 24, 28 |
| cores busy just after it | 8.9, 7.9, 7.2 | 0.08, 0.08, 0.12 |
| the latest of a million deadlines, s | 4.9, 5.1, 6.1 | 4.1, 3.7, 4.1 |
| other keys' p99, ms | 77, 59, 65 | 195, 56, 58 |

**Deadlines miss 3 s, and other keys missed 100 ms once.** The nodes kept 10 of 16 cores busy, and took about 50 µs for a deadline. As [before](a-successor-that-waits.md#results), the window of 512 binds, and next come a deadline's four rows on three disks.

## Peers and baseline

The method is [the earlier one](last-figures-of-the-fourth-release.md#second-sitting-other-systems). Each system had 16 cores in turn, while the sleeping monitors kept the other 16 and the disk busy. Flink, JetStream and `baseline` (`4ca292d0`) ran in both builds' turns.
Rove's CPU includes the senders' and the subscriber's. At full speed it had `--one-rule --processes 40 --window 8192`.

| thousands | events a CPU-second at 33,000/s | events/s at full speed | events a CPU-second there |
|---|---|---|---|
| `4ac51421`, library | 11.6, 12.2, 12.8 | 148, 161, 175 | 27.8, 32.1, 35.0 |
| with the default window | | 333, 370, 357 | 27.0, 29.3, 28.3 |
| HTTP | | 364, 363, 381 | 34.2, 34.5, 34.7 |
| old, library | 5.9, 6.6, 6.4 | 124, 115, 111 | 14.2, 19.0, 20.7 |
| with the default window | | 264, 299, 284 | 20.4, 22.6, 22.1 |
| HTTP | | 241, 276, 257 | 20.7, 23.0, 22.5 |
| `baseline`, library | | 154, 158, 168, 164, 155, 153 | 15.5, 15.6, 16.3, 16.3, 15.5, 15.7 |
| HTTP | | 183, 175, 195, 196, 179, 183 | 30.8, 30.0, 32.8, 34.2, 30.1, 32.3 |
| Flink | 15.5, 16.4, 15.3, 17.7, 14.8, 18.7 | 1,710; 1,536; 1,660; 1,793; 1,542; 1,757 | 198, 187, 202, 211, 191, 214 |
| JetStream | 4.0, 3.8, 4.1, 3.8, 3.9, 3.9 | 299, 265, 358, 258, 287, 290 | 23.8, 22.2, 28.6, 21.5, 23.1, 24.0 |
| both, by medians | 3.1 | | 21.0 |

At 33,000/s the p99 was 62 ms in all three runs, and 22 to 25 before. Flink's was 1,030 to 1,048 to commit and 2.8 to 4.7 to compute, and JetStream's 1.9 to 3.8 to acknowledge. After a kill, Flink's slowest verdict took 2.4 to 3.7 s.

**Rove does 3.9 times as much as both at 33,000/s, and 1.5 or 1.6 times at full speed. The aims of 5 and 2.5 are missed.** The first needs 64 µs in all, where the nodes take 53 and the load's process, with 1,000 libraries, 38.
The second needs 19 µs, where the nodes alone take 20 to 26, in [a flat profile](a-flat-profile.md). By HTTP, an event at full speed is barely cheaper than in `baseline`, which promised far less.

## A zone of nine nodes

`bench/onemachine --short --duration 15s zone` sends 10,000 events/s by library. It ran beside a fill of ten million monitors on the same disk, in two sittings. A third, of `b0c57454` for 12 s, had only the fixed rates beside it.

| ms | old | new |
|---|---|---|
| p99 after the loss | 29, 35, 20; 23, 20, 25; 21, 23, 21 | 157, 165, 152; 101, 83, 75; 149, 200, 1,357 |
| slowest | 380, 95, 50; 839, 67, 56; 83, 356, 84 | 612, **1,280**, 593; 450, 272, 689; 761, **2,181, 6,197** |

**This is worse than the release, and three runs of nine missed the aim of 1 s.** In the second sitting, waits of 200 to 500 ms recurred for about seven seconds, where the old build's mostly ended at once. We did not trace them.

**They need rings.** A fourth sitting ran four variants side by side, for 12 s. Its machine was noisy, with 30 to 120 s of waiting for the host in each run.

| slowest verdict, ms | old | `66dd9a01` |
|---|---|---|
| as it is | 160; 117; 1,151 | **1,799; 885; 8,421** |
| `--processes 30` | 377, 126, 243 | 860, 832, 562 |
| `ROVE_SPOOL=off` | 125; 1,099; 115 | 117, 108, 139 |
| `--via stream` | 161, 152, 89 | 50, 106, 56 |

So the cluster fails over in time. We suspect [the loans of rings](lending-a-ring.md), which the release lacks, since quiet programs lend and 30 busier ones suffer less. There is no test yet.

A last sitting, on a quiet machine that ran nothing else, did not show the long waits. `3a8c4ed4` took 98, 89, 104, 92 and 91 ms, and the same without the last change to loans 101, 101, 85, 99 and 87. So they may need other work beside them, and their cause is not known.

## A death at the peak

The new build is `a36d39e5`. Five nodes held 2 million sleeping monitors, and their capacity was measured for a minute in posts of 25. On fresh copies of the disks they then got a share of it, and a node that got no events was harmed. `nft` made the cuts.
The driver is not in the repository. `bench/soak --node-cores 3 --post 25 --duration 1m --share 0.8 --spare-last fill full kill` runs a like case.
Seven clusters filled all 32 cores and shared the disk, and each load had one core. New runs lasted 180 s. The old build ran once, for 50 s. No verdict was bad.

**The machine was noisy at first.** Its cores waited 208 s for their host in the old run, and 420, 31 and 3 s in the new ones.

| | capacity, thousand events/s: old; new | slowest verdict, s: old | new |
|---|---|---|---|
| three shared cores at 80%: a kill | 21; 42, 47, 47 | 47 | **3.1, 1.3,** 0.49 |
| a pause | 22; 42, 46, 48 | 55 | **1.8,** 0.74, 0.53 |
| a cut | 22; 43, 45, 49 | 49 | **4.7,** 0.78, 0.64 |
| a core each, at 80% of four fifths: a kill | 34; 57, 68, 65 | 32 | 0.66, **1.04,** 0.55 |
| a cut | 32; 63, 65, 66 | 25 | **1.6,** 0.92, 0.51 |

The old build ended at 21 to 29% of its capacity, with 214 to 545 shards short of a copy. Every new run carried all that was offered, and had all copies by its end.
**The aim of 1 s in three runs of three is missed:** it held in 9 of 15, which include all five of the quiet round. So the collapse is gone, but a repair uses up the slack, and stolen cores become waits. Its [copies and the merges after them](a-successor-that-waits.md#where-an-events-time-goes) are the next bottleneck.

## Twice the capacity

These ran beside those, for 30 s. Posts among the sleepers had three cores for the nodes. Kestrel had two, and a bystander with 500 events/s, which the measure of capacity lacked. Of Kestrel's verdicts, only the bystander's were checked.

| | capacity, thousand events/s: old; new | % carried: old | new | bystander's p99, ms: old | new |
|---|---|---|---|---|---|
| library | 26; 29, 33, 36 | 73 | 107, 106, 104 | 2,839 | 366, 357, 448 |
| stream | 50; 55, 60, 80 | 78 | 66, 75, 89 | 119 | 138, 361, 117 |
| HTTP | 34; 52, 61, 67 | 51 | 52, 61, 78 | 183 | 196, 148, 130 |
| posts of 25 among sleepers | 22; 42, 45, 49 | 1 | 69, 80, 88 | | |

**Only the library meets 90%.** In a flood an event cost 1.2 to 1.4 times as much by stream as at full speed, and 1.2 to 1.8 times by HTTP. We took no profile, and an earlier one blames [refusals and new connections](a-successor-that-waits.md#connections-in-a-backlog).

## A zone of sixty nodes

Sixty processes on seven cores got 1,500 events/s by stream, and lost one zone of three, which came back after 8 s. Four such clusters ran at once, one of them old.

| slowest verdict, ms | old | `a36d39e5` |
|---|---|---|
| the zone's power is cut | 285 | 135, 175, 144 |
| a cut spreads for 5 s | 2,529 | 86, 211, 102 |

We did not repeat [the 1,000 simulated nodes](a-cut-that-spreads.md), or [the hour's soak](a-successor-that-waits.md#an-hour), whose figures are of `92521ebb`.

## Figures that left the manual

These are of earlier builds, as the manual gave them. Its other old figures are in the entries on each subject. A draft is the work that led to the commit named.

### `f3fd28b1` beside the release

Five nodes and the load shared all cores, in `bench/onemachine --short --duration 6s`. The runs alternated. The faults harm one node at 33,000 events/s.

| scenario | figure | `5a0151f3` | `f3fd28b1` |
|---|---|---|---|
| `stream-full` | thousand events/s | 583, 616, 654 | 732, 837, 876 |
| | the nodes' CPU for an event, µs | 34, 34, 32 | 25, 24, 23 |
| `client-full` | thousand events/s | 190, 306, 305 | 341, 374, 412 |
| | the nodes' CPU for an event, µs | 64, 51, 50 | 34, 33, 30 |
| | largest node, MiB | 160, 178, 173 | 233, 232, 232 |
| `kill` | the nodes' CPU for an event, µs | 185, 138, 172 | 51, 56, 48 |
| | p99 before the fault, ms | 31, 19, 18 | 54, 56, 54 |
| | the longest wait, ms | 138, 198, 117 | 90, 104, 108 |
| `pause` | the same | 239, 271, 295 | 105, 106, 99 |
| `cut` | the same | 328, 295, 245 | 120, 103, 103 |

The first pair of runs lost cores to their host. The aim of a million events/s is missed. The journal has the cost [at full speed](a-flat-profile.md) and [at low rates](beat.md). [An idle node](an-idle-node.md#the-result) takes 8.5 millicores, and an event at 25 a second costs [a Go program](lending-a-ring.md#the-result) 40 µs.

### Sizes of cluster

The nodes share 20 cores, or 12 in the last two rows, and `rove load --live 20000` has others. Full speed is `--full-speed --via stream --calls 3`. Runs of 6 s alternated, and ratios are of medians.

| nodes | figure | `bb9736ec` | `96a6cb07` | aim |
|---|---|---|---|---|
| 5 | full speed, thousand events/s | 193, 201, 201 | 386, 361, 346 | 3 times: missed, 1.8 |
| 20 | the same | 440, 414, 417 | 512, 458, 461 | 2 times: missed, 1.1 |
| 100 | the same | 104, 103, 108 | 217, 197, 211 | 3 times: missed, 2.0 |
| 5 | largest node at full speed, MiB | 122, 125, 125 | 153, 151, 155 | 128: missed |
| 5 | the same at 33,000/s | 91, 92, 90 | 109, 109, 108 | 128: met |
| 5 | CPU for an event there, µs | 117, 113, 123 | 77, 73, 76 | half: missed, 0.65 |
| 5 | p99 there, ms | 6.3, 6.2, 24 | 16, 16, 16 | 30: met |
| 5 | a node at 250 events/s, millicores | 124, 122, 139 | 158, 130, 133 | 50: missed |
| 5 | an idle node, millicores | 26, 30, 32 | 22, 20, 19 | 10: missed |

### Sleeping monitors

`go run ./bench/soak --live N --duration 12s --node-arg=--memory=M fill idle calm full full restart` ran at `26486888`. Five nodes and the load had eight cores, beside three other clusters, and the tables fitted the page cache.

| | `--memory` | 100,000 asleep | 20 million | aim |
|---|---|---|---|---|
| full speed on random keys, thousand events/s | 1GiB | 120, 119 | 67, 60 | half: met |
| | 128MiB | 95, 69 | 69, 65 | met |
| CPU for an event at 3,000/s, µs | 1GiB | 706 | 705 | 1.3 times: met |
| | 128MiB | 686 | 656 | met |
| a start, s | | | 0.2 to 1.2 | 2: met here, but missed among 500 million |

These are from a busy machine and [a draft](cold-keys-on-a-real-disk.md) of `45169144`, or of `c4c856e3` for the [bytes](compressing-parcels.md).

| | figure | aim |
|---|---|---|
| CPU for an event beside 200 million tombstones | 1.2 times; 1.5 and 7.5 in two runs on a swamped machine | 1.1: missed |
| p99 while erasing, in six steps of 4 s | 5 to 21 ms, against a calm 6 to 23 | 1.5 times: too noisy to tell |
| largest node among 5 million | 122 MiB; up to 149 at full speed, and 166 during replacements | 128: met only at a steady load |
| bytes kept for a parcel | 675, or 515 after an erasure | 350: missed |
| bytes written for an event | 674 at 33,000/s; 7,000 to 12,000 at 3,000/s | 1,500: missed at low rates |

### Waits that grow with size

These rates are of `bb9736ec` or older code.

| work | rate | what waits |
|---|---|---|
| It marks lost monitors. | at most 200,000 a second; three nodes gave 80,000 to 130,000 on 12 busy cores, and 30,000 on three | the marks, unless an event or a lookup asks for one |
| A node compiles a rules file. | seconds for thousands of rules, and 12 to 21 s for the largest files on a shared core | new keys |
| Many nodes write one key, with over 64 KiB of compared attributes in an event. | a round trip for each other writer | that event, whose sender is told to try again after 3.5 s |
| A node that is new to a large key fetches the values that its rules compare. | 512 KiB a question, with up to four in flight | that key's senders, who get 503 |

[Changing 100 of 3,000 rules](rules-for-existing-keys.md) raised a minute's p99 from 75, 24 and 21 ms to 123, 71 and 81 (recorded in `da12cc50`), where the aim is half as much again. Three nodes and a load of 1,000 events/s shared one busy core.

### Other interfaces

These are of drafts of the commits named, and unless a row says otherwise, all but the first are from busy machines.

| case | build | figure |
|---|---|---|
| [Searching](finding-verdicts.md) 100 million verdicts on five nodes; medians of five | `946cb0e0` | 241 ms for the newest 100 violations, and 653 at worst; 117 to count all by minute |
| `rove emit` of a million events under 1,000 rules | `5e1942c3` | 27.5 s of the nodes' CPU, where `bb9736ec` took 42.8 |
| Listing a rare rule's verdicts there | the same | 1.0 s, against 0.4 |
| [Closing an incident](../docs/operating/incidents.md) among a million verdicts, on three idle nodes and 32 quiet cores; medians of three | `15028627` | 0.46 s to list the 10,000 that are open, 0.53 to resolve them, and 0.41 for a token; 28 s to resolve a million |
| `rove connect`, by its Go benchmarks | `da7981ab` | 104,000 to 159,000 Kafka records or 27,000 spans a CPU-second |
| [A database's log](../docs/start/database.md), by `BenchmarkRows` with a million rows, on three nodes and 32 quiet cores; medians of three | `0550122b` | 62,700 rows a second in transactions of one row, and 47,700 at worst; 60,700 in a single one |
| A library's CPU for an event at 25 and at 500 a second, with `bench/quiet`; medians of three | `af28de6d` | 482 and 43 µs in Go, 303 and 126 in Python, 191 and 89 in Node.js |
| Java's `emit` at 20,000/s, with `clients/java/build.sh bench` | `a12c25c0` | a median of 0.8 µs, a p99 of 46, and 22 ms at worst |

[Python's page](../docs/reference/python-client.md) has its own figures. At `4a15a501`, on 32 quiet cores at 50,000 events a second, Go's `Emit` took 0.9 to 1.7 µs at the median and 0.11 to 0.95 ms at p99.99, with its node up, frozen or dead (`go run ./bench/emit -for 3s`).
The comparison with a collector has not been measured again. [The journal](figures-with-lanes-and-the-ferry.md#older-figures) has it for older code.
