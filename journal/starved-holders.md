# Starved holders, and the peak on many machines

## The questions

These were written before any machine was started.

On 400 machines at a million events a second, six starved holders put every machine 11 s behind. On 32 cores, 48 processes at 200,000 events a second with two of twelve holders stopped for half of each 100 ms (`bench/onemachine starved`) had a p99 of 143 ms, and `bench/model -starved 3` had 0.5 s. Neither fell behind: on one machine a packet costs almost nothing, and the model's senders have no backlog.

1. Does a sixth of the holders, stalled with their kernels and networks, put a cluster of real machines behind every time?
2. Which of these ends that, and what does each gain by itself: calling a starved holder slow within seconds, a backlog that hurries nobody, and hosts that do not rest while their frames are forwarded?
3. Where do a calm peak's 88 ms go, and which of the turns can go?

Half of the size gives each holder and host the same load: 18 holders with four cores, 180 hosts with one, and 500,000 events a second.

## Method

`bench/fleet` made the tables. The rules and flags are those of [the runs on 500 machines](the-target-on-real-machines.md), but with no sleeping monitors, `--live` at 0.4 times the rate, and a new cluster and seed for each run of 20 to 24 s.
A starved holder ran a real-time busy loop on every core for 50 ms in each 100, which also stalls its kernel's threads and its network's tunnel. "Before" is `fc936300`. Every verdict of every finished run was right.

## Half the size, on very noisy machines

The median holder lost 14% of its cores to its host, three or four of the 18 lost over half, and so did some hosts. That noise came and went, and decided more than any change did. So these runs show mechanisms, and compare no builds.

**The collapse came by itself in the first finished run, with no loop.** It carried 319,000 of 500,000 events a second, with a p99 of 32 s. For its last 25 s it carried mostly under a tenth, while the median machine was 80% idle.

| seconds | events/s | tried again | what the counters show |
|---|---|---|---|
| 0 to 10 | 440,000 | 36,000 | Four holders lose half of their cores. Their backups take their homes. |
| 10 to 30 | 110,000 to 360,000 | up to 1,300,000 | One backup has 29 homes in place of 14. It makes 3 to 6 iterations a second with 90,000 uncommitted entries, though its machine is 45% idle. |
| 30 to 55 | 5,000 to 190,000 | 40,000 | That node is quick again, but still has 18,000 uncommitted entries, and sends 25 MB a second. All others wait for it. |

So a backlog makes events dearer in three ways that we found, and a fourth that we read.

1. **A new leader read over 1,000 entries for each repeated commit.** Hosts repeat all that is in flight after a takeover, and the more a shard lags, the longer it is until the inherited log is applied. `Replica.Logged` was 18 and 22% of the two profiles that we took of such nodes. It now reads the log once in a ballot, and was in none of three later profiles' top lines.
2. **A late keeper fell behind without bound.** It got 32 KiB in a round trip, where a home logs megabytes a second. Meanwhile no log is trimmed, so a spare that is needed later must first be sent all of it. We infer that this was the third row. In the simulator, a keeper that is 40 ms late for 3 s makes the next failure stall a shard for 846 ms. A keeper may now have in flight what it takes in 150 ms, and the stall is about 100 ms (`TestALateKeeperKeepsUpSoThatTheNextFailureStallsNothing`). Spares keep their small window, since [a larger one cost a third more in an overload](bugs/late-peers-get-a-tiny-window.md). A keeper that lacks the CPU still lags.
3. **Starved holders were not called slow.** The test compared each node's longest wait with the others', and at a peak all have long ones. The sum of a round's late ticks parts them well: 400 to 550 ms for the starved, and 20 to 120 for most others. Two such rounds now make a node slow, which ends its homes and its part as a gateway. A quarter of the holders may be so, and one that is well again gives its place to the next.
4. **One host's backlog took every node off the beat.** Its haste went to all homes, and theirs to all hosts. A hurried host then rested for a sixth of its commits' time between iterations, which made commits slower still. A backlog in a large cluster now hurries only its own node, and a host whose frames are bundled anyway does not rest. In the model of 200 nodes, the second change alone takes the median from 61 ms to 48, where one event in 1,000 has a waiting sender.

### What lost

| change | what we saw |
|---|---|
| A third of the holders may be slow. | The others then got half as much again, and some that we had not starved were called slow in turn. We put that down to their own work. |
| A host's limit shrinks only when a quarter of its commits are late. | The two runs had the longest waits of their series, with 430 and 350 ms as the median host's p99, against 190 to 320. |
| A beat of one stride, and bundles that leave with no phase ([patch](starved-holders.patch)). | The median was 85 ms against 84, and hosts were 38% idle against 45. |

We also lost seven minutes of machines to a script that kept time by the wall clock: one late start left old nodes running, and their seeds then founded no new cluster.

## The full size, on quiet machines

Thirty-six holders with four cores and 363 hosts with one ran the builds in turn. The median machine lost 1% of its cores. Cells are a verdict's median and p99, and the worst second's p99, in ms.
The limit is three bare round trips of the same run and a sync. Each run carried over 99.4% within its window.

**In the first run one host carried a fifth of its events, and was 26 s behind, which made the p99 16 s.** We did not find out why. We took the load off it, off the five next slowest, and off two whose links were down. So the rows are of chosen machines.

| a million events/s | before | after | the limit | the goal |
|---|---|---|---|---|
| calm | 54, 104; 140 | 52, 107; 140 | 7, 21 | 42 |
| six holders are starved | 65, 631; 5,500 | 63, 874; 2,900 | 8, 60 | 120 |
| | 60, 189; 310 | 57, 184; 240 | | |
| | 57, 182; 510 | 55, 226; 600 | | |
| another six every 8 s | 61, 968; 3,300 | 63, 350; 1,900 | 8, 60 | 120 |
| one holder freezes | 56, 122; 170 | 55, 108; 140 | 7, 22 | no second over 1,000 |
| 100,000 events/s, calm | | 29, 49; 73 | 6, 18 | 93 |

**These runs do not show that the changes gain anything at this size.** Neither build fell behind on these machines, and the runs differ more than the builds do. The better figures than [the earlier ones](the-target-on-real-machines.md) come from the machines.
What did change is that the six were called slow within 4 to 7 s, in both runs whose logs we read. The build before named none of them in one run, and one in the other.

| the median machine's cores, % | holder, 100,000 | holder, calm peak | holder, six starved | host, 100,000 | host, peak |
|---|---|---|---|---|---|
| the node computes | 3 | 12 | 13 | 6 | 12 |
| the node is in the kernel | 2 | 5 | 5 | 2 | 3 |
| the network and all else | 21 | 30 | 31 | 5 | 2 |
| the load generator | | | | | 26 |
| taken by the machine's host | 1 | 1 | 1 | 0 | 1 |
| idle with the disk busy | 3 | 6 | 5 | 0 | 0 |
| idle, waiting for others | 71 | 42 | 41 | 74 | 53 |

| median and p99, ms | 100,000 | calm peak | six starved, second run |
|---|---|---|---|
| an event's turn at the host | 0.1, 0.2 | 0.1, 0.2 | 0.1, 0.2 |
| its monitor, and the fold | 5, 14 | 15, 59 | 20, 102 |
| its commit | 11, 25 | 25, 63 | 28, 120 |
| a bare round trip | 1.7, 9 | 1.9, 11 | 1.9, 46 |
| the p99 of acknowledgements at half, 90% and the last of the machines | | | 169, 178, 253 |

The last host of that run had a third of the others' idle time, since its network took ten times as much of its core.

## What stands in the way

1. **A calm verdict has ten legs, and eight of them wait for a turn.** The monitor's round trip takes 15 ms and the commit 25, where the bare ones take 2 and 4. Turns can't come more often: a holder already sends 9,300 frames a second, and [its round trips suffer from about 10,000](forwarding-on-real-machines.md). Fewer legs would take a direct link from each host to each home, which is more frames, or events that travel to the monitor. We built neither.
2. **Only a shard's two holders can lead it.** A starved home's shards all go to one backup at first, whose loop then has twice the work. In the run with 2,900 ms, that backup had lost a fifth of its cores itself. It was called slow too, and kept 12 homes, since a move to any other node takes a copy.
3. **Finding a starved holder takes 4 to 7 s among 400 nodes,** since the leader hears each node about every two seconds. Until then takeovers move its homes to and fro.
4. **A verdict waits for the slowest host that its key has touched.** One or two hosts in 180 are enough to set the p99.
5. **A host takes 0.075 core at the ordinary rate,** where the goal is 0.048. We did not work on that.
