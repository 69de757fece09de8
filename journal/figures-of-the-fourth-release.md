# Figures of the fourth release

This supersedes [the figures with lanes and the ferry](figures-with-lanes-and-the-ferry.md).

## Beside the third release

The builds took turns on 32 AMD EPYC virtual cores that ran nothing else, the old one first, each with its own `rove load`. Each step had a new cluster in three zones with `--trace-size 64MiB`, and measured 6 s after a warm-up of 3 s.
The load had the cores that the nodes did not. Segments include the senders', and memory is the largest node's at the end. No verdict was bad, and no run is left out.

Here the nodes had 20 cores and 20,000 parcels. Over each round of about 136 s, the virtual cores waited for their host for 232, 6 and 12 s in all with the old build, and 15, 7 and 2 with the new. So the first old run is too slow.

| | `bb9736ec` | `b188c671` |
|---|---|---|
| **5 nodes at full speed:** events/s | 172,162; 188,587; 182,293 | 333,903; 383,225; 381,024 |
| µs an event | 31, 29, 29 | 40, 39, 39 |
| cores | 5.4, 5.4, 5.4 | 13.2, 14.8, 14.8 |
| MiB | 106, 109, 108 | 125, 123, 122 |
| **20 nodes at full speed:** events/s | 208,838; 414,853; 395,460 | 430,931; 450,101; 473,578 |
| µs an event | 57, 37, 38 | 35, 36, 34 |
| cores | 11.8, 15.2, 14.9 | 14.9, 16.2, 16.3 |
| MiB | 83, 89, 90 | 108, 111, 110 |
| **100 nodes at full speed:** events/s | 57,017; 100,467; 101,709 | 187,253; 189,468; 200,493 |
| µs an event | 277, 189, 187 | 98, 96, 92 |
| segments an event | 4.10, 3.43, 3.44 | 0.62, 0.61, 0.60 |
| MiB | 59, 62, 61 | 79, 86, 79 |
| **5 nodes at 33,000/s:** µs an event | 121, 119, 119 | 82, 84, 82 |
| segments an event | 2.78, 2.83, 2.81 | 2.19, 2.19, 2.19 |
| p50, ms | 3.7, 3.2, 3.4 | 10.3, 10.5, 10.3 |
| p99, ms | 8.8, 6.7, 7.2 | 17.1, 17.3, 17.1 |
| slowest, ms | 15, 11, 14 | 25, 27, 27 |
| MiB | 80, 80, 81 | 93, 94, 93 |
| **5 idle nodes:** millicores each | 35.0, 35.3, 34.0 | 25.3, 27.3, 25.3 |
| segments a second each | 58, 57, 57 | 117, 120, 121 |
| MiB | 47, 48, 48 | 60, 84, 81 |

Five nodes carry twice as much by using more cores: an event at full speed costs a third more than it did. An idle node sends twice the segments, and we did not look for the cause.

### A hundred nodes at 33,000 events/s

These had 24 cores and 300,000 parcels, on another machine, which was noisy throughout. To fit three runs in, we allowed 48 s for populating in place of the usual 91.
That was a mistake: the second new run ended its populating 8.8 s late, and measured nothing. The others may have begun with merges still owed.

| | `bb9736ec` | `b188c671` |
|---|---|---|
| waits for the host over about 74 s, s | 100, 347, 324 | 184, 545, 130 |
| events/s | 32,900; 32,884; 32,747 | 31,853; none; 32,945 |
| µs an event | 502, 530, 554 | 506, none, 378 |
| segments an event | 7.05, 7.38, 7.45 | 4.34, none, 3.94 |
| p50, ms | 5.7, 6.5, 23.9 | 106, none, 9.3 |
| p99, ms | 13.6, 146, 137 | 379, none, 38.6 |
| slowest, ms | 28, 354, 344 | 766, none, 66 |
| MiB | 74, 70, 70 | 87, 89, 87 |

The last run's cost agrees with that of `ef53b525` on a quiet machine. These runs can't say whether the new build suffers more from a noisy host than the old, so the row should be run again.
Deadlines, fills and faults were not measured with this build.

## Older figures

The manual had these until now.

### Beside the previous release

The nodes share 20 cores, or 24 in the last three rows, and `rove load --live 20000` has the rest. Those rows have `--live 300000`. Full speed is `--full-speed --via stream --calls 3`.
A range spans three alternating runs of 5 or 6 s, but only two for the five old nodes at 33,000/s. The new build is `ef53b525` for 100 nodes, and otherwise `ad5961f3`. **Every aim was missed,** and memory and calm waits have grown.

| nodes | figure | `bb9736ec` | new | ratio | aim |
|---|---|---|---|---|---|
| 5 | full speed, thousand events/s | 190 to 199 | 322 to 334 | 1.7 | 3 |
| 20 | the same | 399 to 440 | 412 to 431 | 1.0 | 2 |
| 100 | the same | 113 to 114 | 167 to 175 | 1.5 | 3 |
| 5 | CPU for an event at full speed, µs | 27 to 29 | 34 to 36 | | |
| 5 | largest node at full speed, MiB | 116 to 120 | 170 to 174 | | |
| 100 | the same | 60 to 65 | 82 to 98 | | |
| 5 | CPU for an event at 33,000/s, µs | 116 to 119 | 79 to 82 | 0.69 | 0.5 |
| 5 | p99 to a verdict at that rate, ms | 6.5 to 6.8 | 15.8 to 16.3 | | |
| 100 | CPU for an event at 33,000/s, µs | 489 to 505 | 375 to 384 | 0.76 | 0.5 |
| 100 | TCP segments for an event | 7.0 to 7.1 | 3.9 | 0.55 | 0.5 |
| 100 | p99 to a verdict, ms | 10.5 to 11.7 | 14.5 to 16.0 | | |

On a busy machine, an idle node took 0.029 cores (recorded in `fe305176`), where the aim is 0.01.

### Sleeping monitors

At `26486888`, the largest node at full speed took 294 MiB among 100,000 monitors and 398 among 20 million with `--memory 1GiB`, or 144 and 146 with 128MiB.
With the page cache emptied every second, on a busy machine, full speed among 20 million fell from 35,000 to 38,000 events/s to 19,600 and 29,000.
On four busy cores, an erasure raised the p99 from 12 ms to about 20, and twice to over 40.

### Deadlines

`go run ./bench/soak --live 10000000 --lead 12s --duration 5s fill idle calm due restart kill` ran once at `ef53b525`, with five nodes and 3,000 events/s. The largest node held 189 MiB.

| among 10 million monitors | latest deadline, s late | aim | other keys' p99, ms |
|---|---|---|---|
| calm | 0.19 | | 7.7 |
| a million fall due together | 3.7 | 5 | 49, which misses the aim of twice the calm one |
| all nodes restart in turn | 4.1 | 5 | 73 |
| a node is killed, and its shards are copied | 5.0 | 10 | 28 |

Other runs missed the aim for a million deadlines: they were 7.7 s late among 500 million monitors, and 8.5 and 14 s on a noisy machine.

### Moves

`go run ./bench/soak --live 5000000 --rate 5000 --duration 3m --churn 20s fill soak` ran once at `ef53b525`, and replaced a node seven times. The minutes had a p99 of 21, 24 and 17 ms.
The slowest verdict took 372 ms, and the latest deadline was 0.8 s late.
[An hour's soak](an-hour-of-churn.md) of `e819bdb2` on four busy cores did not stay flat. Its CPU rose by a quarter, and six of twelve replacements left verdicts 13 to 60 s late.

A killed node's 454 MB were [copied](moving-a-shard.md) at 190 MB/s in two runs, soon after `a084a027`. The p99 was 31 to 39 ms meanwhile, against 3 to 4. Both miss their aims, of 200 MB/s and twice the calm p99.
On four crowded cores, 112 MB took 8.5 s, with a p99 of 123 ms.

### Endless keys

These are CPU times on one core of a busy machine, as recorded in `58978d72`.

| case | cost |
|---|---|
| One key gets 10 million events, each from a new source, on three nodes with three kills. | 52 to 64 µs an event in every million of two runs, and up to 130 MiB a node |
| `rove check` reads such a chain. | 9.3 µs an event and 120 MiB at one million; 8.2 µs and 537 MiB at ten |
| It takes a mean over five minutes of 100,000 readings. | 1.7 s, where `bb9736ec` took 66 s for 4,000 |
| Its worst case has 12,000 kept ids and 14,000 open triggers in 300,000 events. | 49 µs an event, and 1.2 GB at the peak |

### Past capacity

Five nodes on two cores were offered twice their capacity for 60 s by `rove load`, beside a bystander with 1,000 events/s. Six such clusters shared the machine. These two runs are of a draft of `0763ae0b`, and [the journal](bystanders.md) has the rest.

| | before, at `f48f3859` | with bystanders shielded | aim |
|---|---|---|---|
| share of capacity carried | 70%, 68% | 58%, 58% | 90%: missed |
| the same with no bystander | | 84%, 68% | 90%: missed |
| the bystander's p99, ms | 2,750, 3,408 | 772, 166 | 200: missed once |

In [a later round](a-slow-shard-and-a-backlog.md), recorded in `13745b86`, a flood carried 27,600 events/s alone and 19,100 to 19,400 beside a bystander, whose p99 was 190 to 216 ms.

### Failures

One of five nodes, which got no events, failed at 10,000 events/s on six busy cores. Cells are the p99 and the longest wait in ms. The aim is to be no worse.

| fault | `bb9736ec` | a draft of `4f7f8511` |
|---|---|---|
| killed | 79, 177 | 36, 78 |
| paused three times for 0.25 s | 17, 43 | 19, 45 |
| stopped for 50 ms in every 100 | 27, 56 | 20, 37 |

[A lost zone](a-lost-zone.md) has only been **simulated** since its fix in `6fa333e2`, by `go run ./bench/model -nodes 400 -rate 33000 -packet 100us -round-trip 2ms -for 13s -zone-loss 7s`.
The simulator charges nothing for applying views or for making connections again. Before the fix, 400 real machines had a p99 of up to 4 s for ten seconds. The aims are 1 s and under ten changes.

| one run each | worst second's p99 before, ms | after | changes of a shard's members, after |
|---|---|---|---|
| a sudden cut | 5,232 | 154 | 3.7 |
| the control group's leader is in the zone | 897 | 277 | 3.8 |
| the cut takes 3 s to spread | 100 | 104 | 5.6 |
| 1,000 nodes, cut for 6 s | verdicts stopped | 226 | 3.7 |

### Other interfaces

`go run ./bench/interfaces` makes 1,000 rules over 100 entities, and a million events with 555,550 verdicts. These are single runs of five nodes on four busy cores, recorded in `5e1942c3`, before the ferry.

| the nodes' CPU seconds | `bb9736ec` | with lanes |
|---|---|---|
| `rove emit` | 42.8 | 27.5 |
| listing all verdicts; the violations | 3.2; 0.5 | 2.5; 0.3 |
| the newest 100; those of a rare rule | 0.9; 0.4 | 0.9; 1.0 |
| 32,000 lookups, 32 at once | 32.4 | 26.8 |

`bench/interfaces` is no longer in the tree. Commit `528fe4b7` has it.
