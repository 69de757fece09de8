# Figures with lanes and the ferry

[The ferry](ferry.md) had only single runs on noisy machines. These runs are of `ef53b525`, on 32 AMD EPYC virtual cores that ran nothing else. Every verdict was checked, none was bad, and no run is left out.

## A hundred nodes

The builds took turns, each with its own `rove load`, for 6 s after a warm-up of 3 s. Nodes were in three zones, with `--trace-size 64MiB`, and the load had the cores that they did not. Segments include the senders'.

| | `bb9736ec` | `ef53b525` |
|---|---|---|
| **20 cores, full speed, 20,000 parcels:** events/s | 113,811; 114,196; 112,883 | 166,890; 173,807; 175,352 |
| µs an event | 167, 167, 169 | 111, 108, 107 |
| segments an event | 3.26, 3.26, 3.24 | 0.73, 0.80, 0.79 |
| largest node at the end, MiB | 60, 65, 62 | 82, 84, 98 |
| **24 cores, 33,000/s, 300,000 parcels:** µs an event | 502, 489, 505 | 375, 384, 380 |
| segments an event | 7.09, 7.04, 7.13 | 3.86, 3.88, 3.90 |
| p50, ms | 3.8, 5.5, 5.0 | 7.1, 7.2, 7.2 |
| p99, ms | 10.5, 11.7, 11.6 | 14.5, 15.7, 16.0 |
| slowest, ms | 24, 17, 19 | 34, 33, 36 |
| largest node at the end, MiB | 68, 66, 69 | 85, 85, 86 |

At full speed, three quarters of the segments are gone, but only a third of the CPU. We took no profile of what is left.

## Deadlines and replacements

These are single runs of the two `bench/soak` commands in [the manual](../docs/operating/performance.md#deadlines).

| step | s | events/s | p50, ms | p99 | slowest | deadlines, s late | cores | MiB |
|---|---|---|---|---|---|---|---|---|
| fill, 10 million | 28.6 | 350,093 | | | | | 16.7 | 189 |
| idle | 5.0 | 0 | | | | | 4.6 | 187 |
| calm | 5.0 | 3,096 | 3.4 | 7.7 | 13 | 0.19 | 3.3 | 186 |
| setting a million | 11.0 | 90,868 | | | | | 5.3 | 182 |
| due | 4.6 | 3,014 | 21.7 | 48.6 | 78 | 3.67 | 14.4 | 186 |
| restart | 5.0 | 3,096 | 5.0 | 72.8 | 112 | 4.06 | 4.2 | 187 |
| kill | 29.4 | 3,098 | 2.7 | 27.7 | 86 | 4.98 | 3.0 | 183 |
| fill, 5 million | 13.3 | 375,121 | | | | | 15.4 | 172 |
| soak | 60 | 5,100 | 3.8 | 20.6 | 58 | 0.29 | 4.1 | 180 |
| soak | 60 | 5,100 | 3.1 | 23.9 | 372 | 0.68 | 3.1 | 180 |
| soak | 60 | 5,100 | 3.1 | 17.3 | 217 | 0.79 | 2.9 | 146 |
| soak | 5.9 | 5,100 | 3.3 | 9.3 | 15 | 0.20 | 2.5 | 144 |

Restarted nodes were ready in 0.3 to 0.5 s. The idle step wrote 1.1 GB, probably in merges left from the fill, so it is no figure for an idle node, and the calm step may be too costly as well.
The speed of a repair and the cost of a change of rules were not measured with this build.

## Older figures

The manual had these until now.

**None of these figures is of the present code.** The first table is of the release `bb9736ec`, and the others are of builds before it.
[The journal](figures-of-the-third-release.md) has the single runs, the comparisons with the first release, and the targets, many of which were missed.

The nodes and the load share 16 cores of an AMD EPYC virtual machine, on which a sync takes 0.4 ms. The load is the [Kestrel workload](../docs/operating/load.md) with four rules, 80,000 live parcels and 1,000 emitting processes.
Every verdict was checked, and outside [the flood](#past-capacity) none was wrong, missing, doubled or inconclusive. A range spans three runs of 4 s. Speeds vary between machines, so compare only within a table.

### Beside the previous release

Each release ran with its own benchmark and client library, on a machine that ran nothing else.

```sh
taskset -c 0-15 go run ./bench/onemachine --duration 4s --warmup 2s client-33k client-100k client-full http-full kill
```

| | `160ee38` | `bb9736ec` |
|---|---|---|
| p99 to a verdict at 33,000 events/s, ms | 5.7 to 6.2 | 5.8 to 6.1 |
| at 100,000/s | 17 to 22 | 12 to 15 |
| the nodes' CPU for an event at 33,000/s, µs | 103 to 107 | 118 to 120 |
| at 100,000/s | 52 to 53 | 66 to 68 |
| full speed, thousand events/s, library | 217 to 234 | 202 to 211 |
| the same, HTTP | 362 to 392 | 255 to 275 |
| memory at 33,000/s, MiB in the largest node | 105 to 116 | 99 to 100 |
| slowest verdict when a node is killed at 33,000/s, ms | 38 to 62 | 66 to 71 |

### Sick machines and failures

The same command runs these, with the scenarios' names. The last two rows ran on a busy machine, with five million ended parcels in the cluster.

| fault | events/s | figure | calm, ms | with the fault |
|---|---|---|---|---|
| one disk does 40 operations a second (`slow-disk`) | 10,000 | p99 | 4.2 to 4.8 | 3.7 to 4.7 |
| one node is frozen for 50 ms in every 500 (`stutter`) | 10,000 | p99 | 3.8 to 4.2 | 6.3 to 8.1 |
| the control group's leader is killed (`kill-leader`) | 33,000 | slowest | 9 to 12 | 37 to 46 |
| a node is paused (`pause`) | 33,000 | slowest | 10 to 19 | 42 to 60 |
| a node is silently cut off (`cut`) | 33,000 | slowest | 10 to 17 | 44 to 108 |
| one of three zones is cut off, among nine nodes (`zone`) | 10,000 | slowest | 6 to 7 | 44 to 58 |
| a node is killed and restarted (`aged-restart`) | 10,000 | p99 | 6 to 20 | 17 to 22 |
| both holders pause in turn (`aged-holders`) | 10,000 | p99 | 7 to 15 | 21 to 35 |

### Beside other systems

The peer is a hand-written causal job on Flink 2.2 with exactly-once output, plus JetStream with two replicas and no syncs. Both check one rule (`--one-rule`), on a machine whose other cores and disk were busy.

| | peer, 1 s checkpoints | peer, 100 ms | rove, library |
|---|---|---|---|
| p99 to a final verdict at 33,000 events/s, ms | 1,050 | 152 to 157 | 10 to 15 |
| thousand events per CPU-second at 33,000/s | 2.5 to 2.7 | 2.3 to 2.4 | 4.5 to 4.6 |
| at full speed | 18 | 17 to 18 | 28 to 30 |
| slowest verdict after a kill, s | 3.5 to 4.1 | 3.4 to 3.6 | 0.05 to 0.07 |
| memory at 33,000/s, MiB | 2,610 | 2,630 | 90 to 97 a node |

Flink alone does 150,000 to 166,000 events a CPU-second at full speed, and after 2 to 3 ms at the p99 has a verdict that a failure could still repeat.

[A collector](migrating-or-collecting.md) that ships raw events to each key's home, with rove's durability and no failover, is quicker than rove (`go run ./bench/collector`).
At 33,000 events/s its median is 2.6 to 3.5 ms against 3.6 to 5.1, and it sends 524 or 1,044 bytes between nodes for an event, against 291.

### Emit

At 50,000 events/s (`go run ./bench/emit`), a call takes 0.9 to 1.3 µs at the median from one goroutine, and 1.3 to 1.8 µs from 64, whether the client's node is up, frozen or dead.
Of 2.7 million calls, 160 took over 1 ms, and the slowest 5.7 ms.

### Past capacity

The excess waits at the senders who cause it. A sender that takes less than its share goes ahead of every backlog.

Five nodes on two cores were offered three times their capacity for 60 s (`go run ./bench/onemachine flood http-flood`), and carried 73 to 103% of that capacity. The backlog took 189 s or more to clear, and over 240 s in two runs of five.
Bystanders with 500 events/s had a p99 of 260 to 480 ms, where the aim is 100, and no inconclusive verdict. Their wait is the work in flight divided by the throughput, so nodes this small could shorten it only by carrying less.

A long overload has these costs:

- Where senders never wait for each other's events, all get equal shares. A sender that needs more falls behind.
- A client whose buffer fills drops events. They are counted, and their monitors are marked.

### Other cases

These ran on six or eight busy cores. [The journal](other-interfaces.md) has the method.

| case | figure |
|---|---|
| `rove emit` of 704,000 events, with one subscriber to all 545,000 verdicts | 9.5 to 9.9 s |
| `rove verdicts`, listing them all | 1.3 to 2.1 s |
| looking a key up | 1.9 ms at the median, and 7,800 a second with 32 at once |
| one Node.js client | 41,000 to 43,000 events/s |
| `rove check` of the 704,000 events | 0.7 s |
| `rove replay` of 262,000 events of XES | 2.5 s |

`bench/collector` is no longer in the tree. Commit `528fe4b7` has it.
