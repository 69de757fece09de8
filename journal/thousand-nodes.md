# A thousand nodes

**Problem.** The target is 1,000 nodes, 1 million events/s and 10 million live monitors, and we can't rent that. What breaks first?

**Method.** `bench/model` runs the production core at the full size and rate, for 0.3 s of steady load and then through the
leader's death, and checks every verdict. Parcels live 0.3 s there, so storage is worked out from the bytes a monitor. Counts are
exact. The prices in this first table were guesses: 10 µs to send a frame, 5 to read one, 10 a turn, 50 a sync and 7 an event.

| nodes | events/s | frames an event | bytes | syncs | cores a node: median, most | wait after the kill | whole again |
|---|---|---|---|---|---|---|---|
| 5 | 33,000 | 1.0 | 280 | 0.18 | 0.22, 0.23 | | |
| 100 | 100,000 | 5.7 | 361 | 1.05 | 0.16, 0.27 | 0.73 s | 0.80 s |
| 400 | 100,000 | 6.8 | 386 | 2.46 | 0.08, 0.15 | 0.68 s | 0.78 s |
| 1,000 | 1,000,000 | 5.7 | 384 | 1.05 | 0.16, 0.69 | 0.70 s | 0.95 s |

At the same rate a node, 100 and 1,000 nodes cost the same for each event. "Whole again" is for nearly empty shards.
The first row comes to 34 µs an event, where real nodes on one machine took 66 µs at that time, so the prices may be too low by half.

## Checked against real machines

The guesses gave under half of the real CPU. We fitted two numbers, the price of an event and one factor for the rest, to the first three runs below.
The prices are now 21 µs to send a frame, 11 to read one, 21 a turn, 108 a sync and 23 an event. The model was given each run's pace, and the longest for full speed.

| run | µs an event: real, model | syncs an event: real, model |
|---|---|---|
| 5 machines, 173,000 events/s | 26, 27 | 0.01, 0.01 |
| 23 machines, 5,700/s | 759, 734 | 2.51, 2.66 |
| 25 machines with 5 holders, 6,100/s | 425, 456 | 0.97, 1.15 |
| not fitted: 47 machines, 11,700/s | 671, 731 | 2.61, 2.64 |
| not fitted: 25 machines, 33,000/s, a pace of 1.5 ms | 185, 211 | 0.45, 0.48 |
| not fitted: the same at 250 µs | 228, 382 | 0.88, 1.07 |

In the last run the network was saturated, and its queues batched frames that the model counts singly. The model knows no limit on packets, which is what
bounded those machines. With the new prices and pace, 1,000 nodes at 1 million events/s take 0.43 core at the median, 0.91 at the 99th percentile and, before relays, 1.6 at the subscriber's node.

## The suspects

**Retained monitors broke first, and we had not suspected their number.** 10 million live monitors are only 10,000 a node. But a
day's retention at this rate is 7 billion, or 14 million and 4.3 GB on a home with two shards. Three things followed.

| | before | change | after |
|---|---|---|---|
| a new home finds its deadlines | 280 s | a sweep that verdicts wait for runs ten times as fast | 28 s |
| lost states are reported, after the timeout | 280 s | the witness looks for them while it waits for the holders | at once, up to 15 million a node |
| copying one shard | 11 min | send a stretch when the last is answered, not at the next tick | 86 s |

These follow from the pacing constants, and were not timed on a real disk of that size. They left deadlines late after a
failover, by 2 s for each million monitors that the dead home kept. Five nodes at 33,000 events/s keep 47 million each.
We first weighed an index of unfinished monitors on paper and left it, for its two writes a monitor on each of three members.
[A cheaper one](finding-deadlines.md) has since ended that delay.

**One subscriber's node broke next.** Following all verdicts, it read 84,000 frames/s, since each home has too few verdicts to batch
them. That was 0.69 core at the guessed prices, and 1.6 at the fitted ones. [Relays](#relays) have since ended that.

**A wrong reading.** The first model gave that node 1.65 cores. It charged a wake-up for each frame, while a busy node takes a turn
every 600 µs. The simulator now paces turns the same way.

**The rest hold.**

| suspect | at 1,000 nodes |
|---|---|
| 1,024 shards are uneven | 24 homes have two. The workload's busy depots matter more: 12,900 events/s at one node, against a median of 750. |
| view changes | The leader's death costs a median node 331 bytes of control traffic, and the new leader 339 kB. |
| idle cost | 7 frames/s a node, and 286 on the leader. |
| connections | Every host talks to every home: 999 connections, or 21 MiB with TLS. |
| every version of the rules is kept | Independent of size. They are now [stored as differences](versions-of-the-rules.md). |

With [patient commits](patient-commits.md), and the same prices, the median is 0.23 core, the subscriber's node 0.62 and the busiest depot 1.1. The model had not been fitted to 400 machines, and gave
0.073 at the median and 0.35 at most for them, where they took 0.080 and 0.30 to 0.34.

## Relays

Two cures for the subscriber's node were weighed on paper. Rendering was already off the core's thread, and is only 0.25 of the 1.6 cores: the cost is frames.
And homes can't batch. At 400 nodes each has a verdict every 30 ms, so a wait short enough for a p99 of 25 ms saves little.

So pages are merged on the way. A busy feed splits the homes into eight lanes, and each lane sends through one of its homes, which passes pages on every 2 ms.
A relay keeps no state that matters, since a feed already survives lost, late and repeated pages.

| in the model | frames read a second | the node's cores | simulated p50, p99, ms |
|---|---|---|---|
| 400 nodes, 100,000 events/s, direct | 10,494 | 0.35 | 2.5, 4.8 |
| with relays | 5,170 | 0.28 | 3.8, 6.7 |
| 1,000 nodes, 1 million events/s, direct | 85,853 | 1.60 | 3.2, 5.7 |
| with relays | 10,030 | 0.76 | 4.5, 7.2 |

The runs were `-life 1s -for 1s` and `-life 800ms`, since a feed takes 0.3 s to see that it is busy. A median node reads 1,657 and 5,757 frames. Renewing a home's shards in one frame
also cut what the subscriber's node sends, from 2,241 to 1,778 frames at 400 nodes. The busiest node at 1,000 is now the workload's busiest depot, at **1.28 cores**.

With 48 processes on five cores and 10,000 verdicts a second, the subscriber's node took 0.21, 0.23 and 0.22 core before, and 0.17 three times with relays. Its reads barely fell, from 3,100 to 4,000 a second to 2,700 to 3,500,
and the p99 was 14 to 24 ms before and 14 to 20 after. Those cores were crowded, which batches by itself. At 7,000 a second on 40, the quietest runs had a p50 of 2.0 ms before and 3.8 after.

**The price is about 2 ms, and one more machine in a verdict's way.** A lane leaves a relay that is silent for 80 ms, and in the simulator a paused one held no verdict back for 250 ms.
A relay that only some homes can't reach is noticed and left at their next renewal, or the one after. Renewals every 2 s let verdicts wait up to 3 s, so a relayed home is now renewed each second, and they wait 1.5 s at most. The figures above were taken before that. So small clusters and quiet feeds go direct. Five nodes were unchanged within the noise of a
crowded machine: a p99 of 21, 15 and 11 ms before and 11, 10 and 34 after at 33,000 events/s, and 40, 30 and 68 against 44, 31 and 47 at 100,000.

At first a lane that left its relay went direct for 3 s. [On real machines](real-machines.md#400-machines-again) that seemed to keep a late node late, so it now takes the last other home that it heard from,
and goes direct only if there is none. A lane also gets its first relay as soon as it has brought 150 frames. That change chose other relays in the tests, and one then failed: a verdict of the paused relay's own shard
waited 0.46 s for a new home. The old code did the same with three seeds of eight. A relay no longer holds its own pages, and all eight wait under 0.1 s.
