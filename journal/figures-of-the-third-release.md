# The figures of the third release, run by run

These are the manual's two pages of figures as they stood at `bb9736ec`, which is "this release" below. The manual now has only a summary, since references, watermarks and observers
have changed the code that was measured. The single runs, the comparisons with `fd5eef8` and the targets that were missed are kept here.

## Performance

This page has the figures of five nodes on one machine. [Many machines](../docs/operating/many-machines.md) has those of clusters of up to 900.

The nodes and the load share 16 cores of an AMD EPYC virtual machine, and syncs are on. The load is the [Kestrel workload](../docs/operating/load.md) with four rules,
80,000 live parcels and 1,000 emitting processes. Every verdict was checked, and outside [the flood](#past-capacity) none was wrong, missing, doubled or inconclusive.
What is compared ran alternately, for 4 s a run unless stated. A list gives single runs in order. Speeds vary between machines, so compare only within a row. **Bold** misses its target.
[The journal](figures-of-the-second-release.md) has the commits, more figures and the limits of the method.

### Beside the previous release

Each release ran with its own benchmark and client library, on a machine that ran nothing else.

```sh
taskset -c 0-15 go run ./bench/onemachine --duration 4s --warmup 2s client-33k client-100k client-full http-full kill
```

| | `160ee38` | this release |
|---|---|---|
| p99 to a verdict at 33,000 events/s, ms | 6.2, 5.7, 6.2 | 6.1, 5.8, 6.1 |
| at 100,000/s | 19, 22, 17 | 12, 15, 15 |
| the nodes' CPU for an event at 33,000/s, µs | 107, 103, 106 | 119, 118, 120 |
| at 100,000/s | 53, 53, 52 | 66, 67, 68 |
| full speed, thousand events/s, library | 217, 234, 224 | 211, 202, 209 |
| the same, HTTP | 392, 362, 362 | 274, 255, 275 |
| memory at 33,000/s, MiB in the largest node | 106, 105, 116 | 100, 99, 100 |
| slowest verdict when a node is killed at 33,000/s, ms | 38, 39, 62 | 71, 66, 69 |

In the sections below, "now" is a build from before most of [this release's fixes](../CHANGELOG.md). Those cases have not been measured since.

### A calm cluster

The machine ran nothing else. A bare round trip on loopback took 0.1 ms, and a sync 0.34 to 0.40 ms. The first release, `fd5eef8`, ran with its own benchmark and client library.
Events per CPU-second count the nodes, the senders and the subscriber.

```sh
taskset -c 0-15 go run ./bench/onemachine --runs 3 --duration 4s --warmup 2s calm
```

| | `fd5eef8` | now | target |
|---|---|---|---|
| p99 to a verdict at 10,000 events/s, ms | 4.6, 4.7, 5.0 | 4.0, 3.6, 3.6 | no worse |
| at 33,000/s | 5.6, 5.9, 5.5 | **5.5, 5.1, 5.1** | 0.6 times |
| at 33,000/s through HTTP | 6.5, 5.7, 5.9 | **6.5, 5.2, 5.4** | 0.6 times |
| at 100,000/s | 16, 11, 9.5 | **13, 14, 11** | 0.6 times |
| median at 33,000/s, ms | 3.7, 3.7, 3.5 | 2.7, 2.7, 2.6 | |
| the nodes' CPU for an event at 10,000/s, µs | 182, 181, 186 | 204, 197, 196 | 15% more |
| at 33,000/s | 98, 100, 94 | **113**, 113, **114** | 15% more |
| at 100,000/s | 50, 49, 47 | **64, 64, 62** | 15% more |
| events per CPU-second at 33,000/s, library | 7,080, 6,800, 7,370 | **5,900, 5,930, 5,850** | 1.4 times |
| the same, HTTP | 5,800, 6,480, 6,360 | **5,520, 6,230, 6,070** | 1.4 times |
| at full speed, library | 21,600, 25,200, 25,900 | **24,200, 30,300, 30,800** | 1.5 times |
| the same, HTTP | 45,000, 53,600, 53,600 | **43,600, 48,900, 48,000** | 1.5 times |
| at full speed with `--one-rule --processes 40 --window 8192`, library | 47,500, 52,000, 51,800 | **39,300, 45,500, 41,300** | 1.5 times |
| the same, HTTP | 56,600, 59,800, 58,100 | **51,600, 55,400, 47,600** | 1.5 times |
| full speed, thousand events/s, library | 237, 276, 282 | 220, 275, 287 | |
| the same, HTTP | 319, 383, 393 | 330, 363, 363 | |
| memory at 33,000/s, MiB in the largest node | 84, 81, 82 | 91, 91, 92 | 100 |
| the same, HTTP | 97, 101, 103 | **105, 111, 110** | 100 |
| other keys' p99 in a tenfold burst of 10 s at one node (`burst`), ms | 13, 14, 17 | 9.4, 12, 10 | |
| the same, as times the p99 before it | 2.3, 2.4, 2.1 | **1.9, 2.3, 1.9** | 1.5 |

Up to 33,000 events/s, the library's verdicts come about 1 ms sooner at the median than at `fd5eef8`. The nodes take more CPU, by up to a third at 100,000/s.
Hops that don't return to earlier hosts (`--shape onward`) change little. Where most events decide something (`--shape deciding`), the p99 at 33,000/s is about 8 ms for both, and the nodes take 151 µs against 124.

### Sick machines and failures

The same command runs these, with the scenarios' names. Each run is calm for 5 s, and then has its fault for 4 s. The calm figures are this release's, from the same runs.

| p99 at 10,000 events/s, ms | `fd5eef8` | now | calm | target |
|---|---|---|---|---|
| one disk does 40 operations a second (`slow-disk`) | 104, 104, 104 | 4.3, 4.7, 3.7 | 4.8, 4.7, 4.2 | 1.3 times calm |
| one node is frozen for 50 ms in every 500 (`stutter`) | 48, 49, 48 | 6.7, 6.3, 8.1 | 3.8, 3.8, 4.2 | 2 times calm |

| slowest verdict at 33,000 events/s, ms | `fd5eef8` | now | calm | target |
|---|---|---|---|---|
| a node is killed (`kill`) | 145, 175, 143 | 44, 40, 51 | 9.6, 11, 9.4 | calm plus 50 |
| the control group's leader is killed (`kill-leader`) | 312, 319, 306 | 37, 46, 38 | 12, 8.9, 11 | the same |
| a node is paused (`pause`) | 621, 544, 622 | 42, 60, 60 | 13, 19, 10 | the same |
| a node is silently cut off (`cut`) | 691, 642, 672 | 44, **108, 69** | 15, 17, 10 | the same |
| one of three zones is cut off, on nine nodes at 10,000/s (`zone`) | 6,754, 2,355, 5,673 | 58, 49, 44 | 6.1, 6.8, 6.3 | 200, for a cut of 50 s |

With one of five nodes gone, the largest took **114 to 119 MiB**, against 97 to 107 at `fd5eef8`.

### Beside other systems

This section and the next two ran on a machine whose other 16 cores and disk were busy, so their times are longer. A node's sync took 0.7 to 1.3 ms in this table.

The peer is a hand-written causal job on Flink 2.2 with exactly-once output, plus JetStream with two replicas and no syncs. The two ran apart, and their CPU is added up.
`baseline` is rove's first complete commit. All check the one rule that all can (`--one-rule`), and full speed used `--processes 40 --window 8192`.

| | peer, 1 s checkpoints | peer, 100 ms | `baseline`, library | now, library | now, HTTP |
|---|---|---|---|---|---|
| p99 to a final verdict at 33,000 events/s, ms | 1,052, 1,046, 1,050 | 157, 153, 152 | 71, 62, 36 | 11, 9.8, 15 | 9.3, 24, 16 |
| at 100,000/s | | | 114, 105, 246 | 34, 71, 39 | |
| thousand events per CPU-second at 33,000/s | 2.5, 2.7, 2.7 | 2.3, 2.4, 2.4 | 2.9, 3.0, 2.9 | 4.5, 4.6, 4.6 | 4.2, 4.6, 4.6 |
| at full speed | 18, 18, 18 | 17, 17, 18 | 15, 21, 15 | 28, 30, 29 | 39, 41, 40 |
| slowest verdict after a kill, s | 3.5, 4.0, 4.1 | 3.6, 3.5, 3.4 | | 0.07, 0.07, 0.05 | |
| memory at 33,000/s, MiB | 2,260 and 350 | 2,280 and 350 | 119 to 123 a node | 90 to 97 a node | 103 to 110 a node |

Flink alone does 150,000 to 166,000 events a CPU-second at full speed, and after 2 to 3 ms at the p99 has a verdict that a failure could still repeat.

[The collector](migrating-or-collecting.md) (`go run ./bench/collector`) ships raw events to each key's home, with rove's durability and no failover.
These runs use the binary stream and 20,000 live parcels. The target is a p99 no worse than the collector's.

| | collector that copies events | that copies changes of state | rove |
|---|---|---|---|
| median at 33,000 events/s, ms | 2.7, 3.5, 3.2 | 2.6, 3.3, 3.3 | 3.6, 4.2, 5.1 |
| p99 | 8.1, 16, 9.6 | 8.1, 25, 9.1 | **11**, 12, **18** |
| p99 at 100,000/s | 13, 38, 18 | 18, 34, 15 | **26**, 29, **27** |
| the nodes' CPU for an event at full speed, µs | 22, 24, 25 | 16, 16, 16 | 23, 25, 25 |
| bytes between nodes for an event at 33,000/s | 1,044 | 524 | 291 |

### An aged cluster

The cluster keeps five million ended parcels, and takes 10,000 events/s with 20,000 live ones (`go run ./bench/onemachine aged`). Runs last 8 or 9 s.
When it is calm, the p99 is 14, 4.0 and 4.0 ms, against 21, 5.4 and 6.7 at `fd5eef8`. The largest node takes **105**, 93 and 93 MiB, against 87 to 91 and a target of 100.

| case | p99 before, ms | after (target: twice that) | slowest, ms | under-replicated, s | copied, MB | MiB |
|---|---|---|---|---|---|---|
| a node pauses for 1 s | 11, 3.5, 3.7 | 21, **15, 16** | 46, 52, 48 | 0.8 to 1.1 | 7 to 9 | **107, 103**, 99 |
| a node is killed and restarted | 20, 12, 6.1 | 22, 18, **17** | 62, 79, 64 | 1.0 to 1.1 | 5 to 6 | **106, 102**, 98 |
| both holders pause, one after the other | 8.0, 6.5, 15 | **35, 21, 34** | 396, 41, 398 | 1.8 to 2.0 for both | 13 to 15 | **105, 102, 102** |

[Earlier builds](yielding-to-live-traffic.md), on a very busy machine, had **3 to 11 times** the calm p99 while a node was added or removed, or all aged parcels expired.

### Emit

`go run ./bench/emit` sends 50,000 events/s. Each range spans three runs of 3 s. The targets are 1 µs at the median and 1 ms at the p99.99.

| the client's node is | one goroutine: median, µs | p99.99, ms | 64 goroutines: median, µs | p99.99, ms |
|---|---|---|---|---|
| up | **1.3** | 0.42 to 0.46 | **1.7 to 1.8** | 0.34 to 0.44 |
| frozen | 0.91 to **1.01** | 0.17 to 0.22 | **1.3 to 1.4** | 0.14 to **2.9** |
| dead | 0.90 to 1.00 | 0.08 to 0.27 | **1.4 to 1.5** | 0.15 to **1.5** |

The slowest of the 2.7 million calls took 5.7 ms, and 160 took over 1 ms.

### Past capacity

The excess waits at the senders who cause it. A sender that takes less than its share goes ahead of every backlog, whether it began before the overload or during it.

In these runs, five nodes on two cores were offered 60 s of events at three times their capacity, and were watched until they had taken them all.
The generator holds at most a million events back. Three bystanders sent 500 events/s each from another core.
`go run ./bench/onemachine flood http-flood` runs them, and [the journal](overload.md#a-fair-queue) has the method.
Other work changed the machine's speed by up to a half between the measuring of a capacity and its flood, so the shares are rough.

| | `fd5eef8`, library | `307c7ce`, library, three runs | `307c7ce`, HTTP | target |
|---|---|---|---|---|
| capacity, events/s | 34,600 | 25,700, 34,000, 54,700 | 46,100 | |
| share carried in the first 60 s | 121% | 92%, 103%, **75%** | **87%** | 90% |
| backlog gone after | over 240 s | 200 s, 189 s, over 240 s | 208 s | |
| p99 of a bystander with the library | 161 s | **358, 303, 280 ms** | **266 ms** | 100 ms |
| of one that starts during the flood | over a minute to start | **349, 299, 280 ms** | **264 ms** | 100 ms |
| of one that posts | 1.9 s | **367, 268, 270 ms** | **274 ms** | 100 ms |
| the bystanders' inconclusive verdicts | 5,594 of the first one's 16,079 | none | none | none |
| the flood's own | unfinished | 3.0%, 0.9%, unfinished | none | |
| calm again after the backlog | | 1 s, 1 s, not seen | 1 s | 5 s |

One more run through the library, of `c3146cc` on cores of its own, carried **73%** of 36,800 events/s and had not cleared its backlog after 240 s.
Its bystanders had p99s of **458, 475 and 354 ms**, and no bad verdict.

A bystander's remaining wait is the work in flight, divided by the throughput. Less work in flight would shorten it, but nodes this small would then lose a third of their throughput to reach 100 ms.
A long overload has these costs:

- A sender in the flood can get more than `--pending-timeout` ahead of the others, above all a process that replaces another. Its events then cause `missing_event`.
- Where senders never wait for each other's events, all get equal shares. A sender that needs more than that falls behind.
- A client whose buffer fills drops events. They are counted, and their monitors are marked.

### Other cases

These ran in turn with `fd5eef8` on six or eight busy cores, and gave the same verdicts. [The journal](other-interfaces.md) has the method.

| case | `fd5eef8` | now |
|---|---|---|
| `rove emit` of 704,000 events, with one subscriber to all 545,000 verdicts, s | 9.3, 9.2 | 9.9, 9.5 |
| `rove verdicts`, listing them all, s | 1.3 to 1.4 | 1.3 to 2.1 |
| listing only the 1,600 violations among 165,000 verdicts of another run, s: the first time; again | 0.03; 0.01 to 0.02 | 0.29; 0.10 to 0.19 |
| looking a key up: median ms; lookups a second with 32 at once | 2.0, 1.6; 8,000, 8,800 | 1.8, 1.9; 7,900, 7,800 |
| one Node.js client, events a second | 46,700, 46,900 | 43,000, 41,200 |
| `rove check` of the 704,000 events, s | 0.70, 0.72, 0.62 | 0.72, 0.72, 0.69 |
| `rove replay` of 262,000 events of XES, s | 1.8, 1.8, 1.9 | 2.4, 2.5, 2.5 |

These were last measured at `fd5eef8`, or before it where marked †.

| case | figure | target |
|---|---|---|
| `rove check`, 6 million events, one rule: thousand events a CPU-second | 537 to 555 on 1 core, **453 to 485** on 16 and **439 to 458** on 32; 568 to 756 in another sitting | 500 |
| ten times the events of one key, as times the time (`go test ./internal/engine/monitor ./internal/engine/check -bench Scaling`) | 10.0 in the median case, and **15** in the worst | about 10 |
| listing verdicts† | about a million a second, while the live p99 rises to about 20 ms | |
| `rove status` of a key, among 6 million, on three busy cores† | 20 to 24 ms, and 38 to 65 under load | |
| 10 million idle monitors† (`bench/idle`) | 102 MiB in the largest node | |

## Many machines

These are virtual machines on shared hosts, in three zones, with TLS between them. In most runs, some lost up to half their core to their hosts. Their network is a tunnel on their own cores,
which takes about three times the node's CPU. Speeds vary by up to a factor of 2 between machines and between minutes, so compare only within a row.
`fd5eef8` ran on the same machines, alternately. The load is the [Kestrel workload](../docs/operating/load.md), and every verdict was checked. None was wrong, missing, doubled or inconclusive.

"Now" is a build from before most of [this release's fixes](../CHANGELOG.md). A list gives single runs in order. **Bold** misses its target. [The journal](four-hundred-and-nine-hundred.md) has the commits, the method and what is known about the misses.

### 400 machines with one core

There are 80,000 live parcels, and 24 load machines with 1,000 clients of the library each. A bare round trip takes 2.3 ms, or 8 at the p99, and a sync 0.8 to 1.2 ms.
Depots are uneven unless the row says otherwise, and no machine is larger than another. Each run lasts 10 s, or 15 with the burst.

| p99 to a verdict, ms | `fd5eef8` | now | target |
|---|---|---|---|
| 33,000 events/s | 118, 134 | 75, 90, 60 | |
| the same, with ten disks at 40 operations a second | 277 | 64 | 1.3 times calm |
| 100,000 events/s, even depots | 219, 264, 193 | **181, 159, 198** | 0.6 times |
| 100,000 events/s | 2,339, 3,723, 2,892 | 231, 243, 235 | 1.3 times that with even depots, which the medians just meet |
| other keys, with even depots, a tenfold burst at one machine and another killed | 2,538, and 308 before | **1,357**, and 158 before | 1.5 times that before |

The median is 11 ms at 33,000 events/s for both. At 100,000 it is 22 to 25 ms with even depots, against 21, and 33 to 38 with uneven ones, against 46 to 48.
A node takes about a fifth more CPU than at `fd5eef8`, which is 0.14 core at 100,000 events/s, and up to 95 MiB.

A new cluster of this size has all its nodes up about 15 s after they have started at once. Give it 15 s more to spread its shards before you load it.

### 900 machines with one core

Depots are even, and there are 48 load machines. Five machines had faulty links throughout. `fd5eef8` was not run at this size.

| events/s | median, ms | p99 | the median machine is busy |
|---|---|---|---|
| 74,000 | 12 | 58 | 41% |
| 150,000 | 16 | 155 | 53% |
| 225,000 | 85 | **1,031** | 75% |

So they carry 150,000 events/s within twice the p99 of 400 machines at 100,000. What gives out first is the machines' time for packets, of which an event takes about 17.
At 225,000 events/s a tenth of the machines were over 90% busy, while their nodes took about 0.14 core. The 1,024 shards are also uneven at this size; more of them (`--shards`) were not tried.

### 25 and 100 machines with one core

| | `fd5eef8` | now | target |
|---|---|---|---|
| p99 among 100 machines, of which one has about 3,200 events/s, ms | 173 | 65 | |
| the same, where it has 5,300 to 5,800 | 447 | 86 | 7,200 events/s, which was **not tried** |
| a machine's share of full speed among 25, events/s | 5,250, 4,530 | 4,090, 5,030 | |
| among 100 | 1,900, 2,040 | **1,770, 2,080** | a fifth less than among 25 |

Full speed is with even depots, one rule and `--via stream`.

### 48 machines with two cores

These figures are from an earlier build of this release. Each is the p99 in ms of one run, and spans the load machines. The rate is 12,000 events/s, and a round trip takes about 3 ms. The sick machine gets no events.

| case | `fd5eef8` | now | target |
|---|---|---|---|
| calm | 29 to 50 | 29 to 46 | no worse |
| one disk at 40 operations a second | 70 to 235 | 36 to 42 | 1.3 times calm |
| one machine's packets 40 ms late | 107 to 115 | 35 to 37 | the same |
| one machine loses 5% of its packets, first 12 s | 76 to 118 | **68 to 74**; 26 to 33 over 35 s | the same |
| one zone cut off for 50 s | not run again | 49 to 69, and no `inconclusive`; slowest **165 to 358** | slowest 200 |

A node takes 633 µs of CPU an event in the calm case, against 569.

`bench/collector` is no longer in the tree. Commit `528fe4b7` has it.
