# Where the time goes at full size

## The questions

These were written before any machine was started.

1. On 1,000 machines, with 500 million sleeping monitors and 3,000 rules, where do a verdict's time and the machines' time go at 100,000 and at a million events a second? How far is that from the hardware's limit, and why are the last machines last?
2. Do the beat's gain and its p99 survive separate clocks, real round trips and a lossy network?

One machine can't answer either. It has neither the disk for 500 million monitors nor the cores for 1,000 nodes, its packets cost a few microseconds, and all its nodes share one clock.
The first question needs the full size, since it is about that size. A few dozen machines answer the second. A dozen rehearse the scripts first.

**We asked for 1,000 machines, and no more than 500 were to be had.** So the first answer is for 500, with the full data, rules and rates.

## Method

| machines | cores | ran |
|---|---|---|
| 42, in three zones | 6 | a node with `--memory 1GiB`, which together held 256 shards and 147 GB |
| 457, in the same zones | 1 | a node with `--no-shards`, and on 450 of them `rove load --join` |
| 1 | 8 | the conductor, with `--processes 1800 --readers 57 --skew 0.4`, and `--live` at 0.7 times the rate |

The rules are those of `bench/fleet/rules.py`, all but eight of which have no trigger in the traffic. Each holder filled a 42nd of the sleeping monitors through its own node.
`bench/fleet/watch.py` read each machine's counters every 5 s and timed three bare round trips, and `table.py` made the tables. Each figure is of one run of 25 to 40 s.
The builds are `114af0d4`, which has rounds and no beat, and the same with the first version of [the beat](beat.md), which is `fc561605` and two small commits.

The machines were virtual and noisy. The median one lost 7 to 22% of its cores to its host, and a tenth lost over 25%. Their packets go through a tunnel on the same cores, and two hosts had links that failed now and then.
The earlier [run on 499](a-thousand-machines.md) lost 1 to 3% and had shards on all nodes, so its better figures don't compare with these.

## The table

| phase | it took | the limit | half, 90% and the last of the machines |
|---|---|---|---|
| 457 nodes join | 5.3 s | 0.2 s, to compile the rules | 2.8, 3.7 and 5.3 s |
| 500 million monitors are made | 593 s | 13 s at the floor of 6.3 µs an event on 252 cores, and 94 s at the 47 µs that one took | 554, 566 and 593 s |
| all 499 nodes are killed and started | 4.4 s | 0.2 s | holders 2.7, 3.2 and 4.4 s; hosts 1.8, 2.8 and 3.5 s |

| events/s offered | build | carried | a verdict's median and p99, ms | the limit, ms | the p99 of a machine's acknowledgements: half, 90%, the last |
|---|---|---|---|---|---|
| 100,000, and 10,000 wakes | no beat | all | 27, 304 | 11, 45 | 238, 341 and 2,241 ms |
| 100,000 | beat | all | 54, 284 | 15, 133 | 251, 319 and 1,041 ms |
| 500,000 | no beat | 463,000 | 2,128, 9,822 | 14, 69 | 4.3, 6.4 and 18 s |
| 500,000 | beat | 484,000 | 1,847, 15,942 | | |
| 1,000,000 | no beat | 675,000 | 11,493, 26,214 | 16, 77 | |

All 11.6 million of these verdicts were right, as were the wakes' 707,000, whose p99 over 10 s was 385 to 1,637 ms.
**The target is missed:** by three times at its ordinary rate, and the cluster falls behind at half its peak.

A verdict takes three round trips: one for the monitor, one to the keepers, and half each for the commit and the reader. So the limit is the sum of three bare round trips, drawn from the same run's, and a sync of 0.7 ms.
A probe that got no answer counts as 2 s, which is what makes the second row's 133.

### What a verdict waits for

Cells give the median and the p99 in ms. The second row is too long where an event that nobody waited for had begun the same hop by ferry.

| | 100,000, no beat | 100,000, beat | 500,000, no beat | 1,000,000, no beat |
|---|---|---|---|---|
| its turn at the host | 0.1, 62 | 0.1, 0.2 | 135, 1,920 | 235, 2,174 |
| its monitor, and the fold | 8, 206 | 7, 208 | 121, 1,733 | 128, 1,745 |
| its commit | 29, 168 | 16, 122 | 122, 784 | 158, 962 |
| a bare round trip | 2.5, 27 | 3.4, 38 | 2.7, 35 | 2.9, 33 |

The rest is the wait for the beat, and in the last two columns the wait at the sender and for the key's earlier events on other machines.

### What the machines do

These are the median machine's shares of its cores, in percent, with no beat.

| | holder, fill | holder, 100,000 | holder, 500,000 | host, 100,000 | host, 500,000 | host, 1,000,000 |
|---|---|---|---|---|---|---|
| the node computes | 13 | 4 | 6 | 11 | 16 | 18 |
| the node is in the kernel, for sockets and files | 3 | 3 | 2 | 3 | 5 | 5 |
| the network's tunnel, and all else | 6 | 15 | 12 | 19 | 23 | 22 |
| the load generator | 1 | | | 10 | 18 | 20 |
| taken by the machine's host | 9 | 11 | 10 | 7 | 9 | 11 |
| idle with the disk busy | 1 | 1 | 1 | 0 | 0 | 0 |
| idle, waiting for other machines | **67** | 67 | **67** | 45 | **27** | **23** |

| over all machines, for an event | 100,000, no beat | 100,000, beat | 500,000, no beat | 1,000,000, no beat |
|---|---|---|---|---|
| the holders' nodes, µs | 173 | 239 | 51 | 40 |
| the hosts' nodes, µs | 682 | 615 | 189 | 133 |
| the network and all else, µs | 1,266 | 1,111 | 277 | 176 |
| frames sent | 4.0 | 4.2 | 0.8 | 0.5 |
| frames that a carrier passed on | 4.8 | 2.7 | 8.1 | 6.4 |

If a host sent and got one frame in a beat, an event at 100,000 a second would take 0.2 frames. At this network's price that is about 80 µs in all, where we measured 2,100.

### Why the last were last

They were slower machines. The fill's four quickest lost 1 to 9% of their cores to their hosts, and its last two 29 and 40%.
At 100,000 events/s, the tenth of the hosts with the longest acknowledgements lost 32%, against 6% for the others, and had no more events. But the tail is not the problem: the median machine is nearly as slow.

## What stands in the way

**The machines mostly wait, so it is the coordination that must change.**

1. **Hosts hold events back from idle holders.** At 500,000 events/s the median host had 77 monitors in flight and 252 events waiting. Its limit shrinks when commits are late, and here they are late for the hubs' rounds and for stalled carriers, with no queue at any home.
   The fill shows the same among the holders alone: all were hubs, a commit took 96 ms, and two thirds of the cores were idle.
2. **The weakest machines carry the frames.** Any node may be a carrier, so a commit crosses two one-core hosts, twice over.
3. **Noise passes for failure.** With no fault, there were 13 to 31 takeovers a second, and spares got an entry for every two to five commits. Holders had from 0 to 14 homes, for a mean of 6.
4. **The beat gains nothing here.** It did not align the ferry's turns, and its steps were off at these round trips, so holders synced 3.4 times as often as before it.
5. **A host is far from 0.03 core and 64 MiB.** It took 0.15 core and 114 MiB.

**Our own watch was part of the load.** With 3,000 rules, each node's `/metrics` had about 19,000 series, and reading them took a third of a host's node at 100,000 events/s.
We don't know how much of the p99 that caused. It would have hit users too, so now only nodes with shards list every rule.

[A host's limit](bugs/stalls-pass-for-a-queue.md) has since changed for the first point, and [the takeovers](noisy-machines.md) turned out to help in the model. Neither has run on these machines.

## Two trials on the same machines

Both are the beat's build with [a patch](where-the-time-goes.patch), in one run each.

| | 100,000: median and p99, ms | 500,000 | a host's tunnel at 100,000, µs an event |
|---|---|---|---|
| as it is | 54, 284 | 1,847, 15,942 | 728 |
| only holders are carriers | 53, 494 | no figure: our own time-out ended the run | 570 |
| no hubs | 50, 216 | 3,054, 16,310, with 42 needless `missing_event` | 573 |

We had guessed that hubs caused the collapse, and that holders would carry better. Neither change cures it alone.
With no hubs at 500,000, the holders sent 13,000 frames a second each, and a bare round trip's p99 rose to 177 ms. So some forwarding is needed.
The first trial left each row with one carrier, so that a frame's two copies took the same way. It does not rule out holders as carriers.

## The beat on 36 machines

Six holders with four cores and 30 hosts with one ran `30862e91` and the beat's first build on top of it, alternately, on a new cluster each time. Cells list all runs of 16 s. Every verdict was right.

| network, and a host's events/s | p99 before, ms | with the beat | the holders' µs before | with the beat | the hosts' µs before | with the beat |
|---|---|---|---|---|---|---|
| 2 ms, 250 | 26, 26, 25 | 65, 66, 71 | 169, 168, 176 | 84, 98, **181** | 231, 228, 240 | 203, 203, 207 |
| 2 ms, 1,000 | 29, 24, 28 | 68, **102**, 69 | 99, 97, 97 | 39, 50, 44 | 106, 104, 114 | 75, 80, 79 |
| 6 ms with jitter, 0.2% lost, 250 | 54, 41, 48 | 76, 80, 76 | 176, 156, 161 | **174, 179, 167** | 233, 226, 231 | 195, 192, 194 |
| three regions, 70 to 150 ms, 250 | 606 | 629 | 356 | 337 | 349 | 295 |

**The gain survived separate clocks, but not longer round trips.** From 2 ms on the steps turned themselves off, so a verdict still waited for the beat and the holders gained nothing.
We first blamed the clocks' error, and it was the round trip. `e9422559` keeps the steps up to 6.5 ms, and has not run on these machines.
