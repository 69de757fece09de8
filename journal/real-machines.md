# On real machines

**Problem.** The target is 400 machines. For a long time we could have at most 60, so we kept the target's rate for each machine, 250 events/s,
and shrank the fleet. Later we had 400. The current figures are in `docs/operating/performance.md`, and the faults in [last-audit.md](last-audit.md).

Every machine was virtual, and its network was a tunnel that ran on its own cores. Two cores carried about 11,000 packets a second, and eight about 40,000.
That limit is behind most of what follows.

## At the target's rate for each machine

| machines | commit | p50, p99 to a verdict, ms | a node's cores |
|---|---|---|---|
| 8, of one core | before the tuning of CPU | 7.0, 14.1 and 6.7, 20.3 | about 0.3 |
| 9 | `2a34841` | 9.0, 14.4 and 8.8, 13.0 | 0.165, under a profiler |
| 23 | `023efc2` | 7.7, 15.4 | 0.19 |
| 47 | `023efc2` | 7.2, 12.0 | 0.165 |
| 60 | `e7f3ece` | 7.0 to 7.4, 12.4 to 15.4 | 0.17 |

Neither figure grew with the fleet, since nothing batches even at 9 machines, so we expected the same at 400. That was right for CPU and wrong for latency.

An event cost 7 frames and 2.6 syncs, and [the profile was flat](the-slowest-verdicts.md). We concluded that a tenth of a core was out of reach with shards on every node, which [was wrong](patient-commits.md).
The tunnel and the kernel's threads took another 0.5 core on each machine.

## 400 machines of two cores

At `0da1a9b`, with 100,000 events/s through the client library. Every verdict was right in every run. A median node took 0.18 core.

| load machines | the seven busiest machines have | p50, p99, ms |
|---|---|---|
| 6 | two cores | 21, 94 |
| 6 | four | 16, 73 |
| 6, with even depots | two | 24, 97 |
| 14 | two | 13, 119 |
| 10 | four | 15, 36 |
| 14 | four | 13, 27; 16, 33 |
| 14, with the pace held at 0.25 ms | four | 15, 32; 15, 31 |

Two things stood in the way, and neither shows in a small fleet.

- **The load machines.** Even depots did not help, which pointed away from the nodes. An event spent 5.5 ms in its node, while some load machines waited 45 ms for the answer.
  Their own tunnels were full. In a real fleet that hop is local. More load machines cure it, but each subscribes to every verdict, which adds a quarter to the nodes' frames.
- **The busiest depots.** The mean machine has 250 events/s, but two have over 3,000. With 400 peers their messages never share a packet, so two cores could not carry them.

The pace, our first suspect, made no difference that we could measure. A verdict crosses the network about eight times.

### With four cores

We expected four cores on every machine to bring the p99 under 25 ms. At `3493c66` it was 65, 51 and 46 ms, which is worse, with the same median. 38 to 47 machines lost over a fifth
of a core to their hosts, and about ten over half. Those had syncs of 2 to 4 ms in place of 0.5. A commit waits for all three members, so ten slow machines of 400 touch
one commit in thirteen, and own the p99. The load machine with the worst p99 had 135 ms. We did not separate this from the changes since `0da1a9b`, which cost nothing on one machine.

Committing on two members of three would hide one slow machine. We left it, since fencing rests on every member taking every commit.
A key with 50 writers, whose p99 had been 102 ms on 60 machines, had 34 ms on two cores and 19 on four with [errands](overdue-turns.md).

## 400 machines again

At `d934b14`, the p99 was 17.2, 17.0 and 18.3 ms, and a median node took 0.08 core. Three things had changed, and we could afford one cluster, so we did not separate them.

- [Patient commits](patient-commits.md) halved the frames.
- **The load's subscribers share the stream.** Each of 14 had read every verdict, so a verdict was pushed 14 times, where a fleet would push it once or twice. Readers that split the work had no other way, so
  `GET /v1/verdicts` got `part`. A part is a share of the shards, which needs no new message: the feed just doesn't ask the other homes. A filter by key prefix would have had every home serve every reader.
  Each of 16 parts is also too quiet for relays. With one of them reading everything, that one had a p99 of 26 ms and all together 21.
- **Smaller machines.** 370 had one core. Their hosts withheld at most a quarter of a core from any, against over half a core from ten of the four-core ones.

**The audited run was far slower: a p99 of 400 ms, from before the power cut to its end.** The audit's own readers take the whole stream, at random nodes. One one-core machine was out of packets throughout,
and two others at a time for a few seconds each, which is how those readers move. We did not record their nodes. Such a machine holds up the shards that it is a member of. So that run shows that no promise broke, and says nothing of the wait after the cut, which was at most 3.3 s.

Such a machine had 52,000 more TCP segments a second, the tunnel's included, where relays had cost a four-core one 25,000. We read that as a circle: a late node takes its relays for silent, goes direct, and stays late.
The simulator showed it, with 5,711 frames for 6,001 commits after one stall of 150 ms. [A lane now takes another relay](thousand-nodes.md#relays).
**One pair of runs on 100 machines showed no gain from that:** a p99 of 154 ms before and 206 after, at 60,000 events/s under the audit. Those machines lost up to a quarter of their core to their hosts, and several were full
before any subscriber came. The subscribers' machines had about a tenth fewer segments. A reader of everything belongs on a node with `--no-shards`, or should be split into parts.

## A few holders

| holders | p50, p99, ms | a holder's cores | another node's | all nodes' |
|---|---|---|---|---|
| 60 of 60 | 7.0, 12.4 | 0.17 | | 10.3 |
| 10 of 60 | 11.3, 26.8 | 0.27 | 0.05 | 5.5 |
| 5 of 25 | 10.6, 24.0 | 0.28 | 0.06 | 2.6 |

The simulator had promised a third of the CPU at the same latency. We got half the CPU at twice the p99, because a two-core holder was near its
limit of packets. Larger holders should do better, and we had none. Shards on every node stay the default, since latency comes first.

## Full speed

We first measured 163,000 events/s on 5 machines, 398,000 on 25 and 405,000 on 60. We blamed packets, and proposed fixed partners for the backups.
[The ring](placing-shards.md) already gave us those, so that proposal was a misreading of our own code. There were three causes.

1. **The workload.** Its busiest machine takes about a tenth of the events, at 25 machines and at 60. That was over 40,000 events/s, about all that one node can do.
   We saw it when 100 local nodes had most of their backlog at a few senders. `--skew 0` takes it away.
2. **The load's connections.** Each part kept up to 64 streams to each machine, and a turn answers each in its own packet. `--calls 3` takes that away.
3. **The pace.** A turn sends a packet to each peer, so the packets grew with the cluster while the longest pace stayed 2.5 ms. The model priced an event
   at 54 µs on 25 nodes and 92 on 100, and at 51 on 100 with a pace of 10 ms. The longest pace is now 0.1 ms for each node.

Two-core machines, one rule, once each. Repeats differ by about a tenth.

| | 25 machines | 100 |
|---|---|---|
| uneven depots | | 499,000 |
| even depots, 64 streams, a pace of up to 2.5 ms | 419,000 | 623,000 |
| the same, up to 10 ms | | 662,000 |
| 3 streams, up to 2.5 ms | 481,000 | 714,000 |
| the same, up to 10 ms (chosen) | | 903,000 |
| up to 20 ms | | 807,000 |
| up to 7.5 ms at 25; up to 30 ms, and growing sooner, at 100 | 547,000 | 971,000 |

Four cores gave 830,000 and 1,640,000, with the same number of packets.

### Longer rests

We had kept commits near 100 ms at full speed, thinking of the wait. But at full speed events wait at their senders anyway, so only throughput shortens that. And the window shrank because commits were late,
when much of that time was the rests between turns, which no window shortens. So the longest pace is now 0.4 ms for each node, and a commit may be later by ten times what the pace has beyond 2.5 ms. Five nodes are unchanged.

A scratch build switched its settings every 8 s within one run. One-core machines, twelve load machines, thousand events/s in the last 5 s of each stretch:

| pace for each node; allowance; the pace's share of a commit | 100 machines, first cluster | 25 | 100, second cluster | 25 |
|---|---|---|---|---|
| 0.1 ms; none; a sixth (before) | 470, 430 | 295 | 317, 294, 337 | 192, 214, 185 |
| 0.1 ms; ten rests; a sixth | 620 | 320 | | |
| **0.4 ms, up to 20; ten rests; a sixth** | 580, at 22 ms | | 457, 531, 454 | 247, 281, 199 |
| the same; a quarter | 670, at 22 ms | 490 | 428, 403 | 246, 214 |
| 0.4 ms, up to 45; ten rests; a quarter | 750, 850 | | | |
| the same with twenty rests | stalls | 450 | | |

The first cluster's figures are means of the load machines' own. With twenty rests and a million events waiting, most load machines got almost nothing through for one stretch, and two for longer. No verdict was wrong.
We had not kept those nodes' logs. Commits then come close to the 0.6 s after which a member counts as stalled, so we stayed at 20 ms, though 45 was quicker while it ran.

**A machine's share still halves from 25 to 100.** The machines were full, and the node was only about a fifth of that: the tunnel took most, and the host a fifth. Equal shares would need four times the pace on four times the machines. Routing through a grid, with 18 links for
each of 100 nodes, was weighed on paper: it adds a hop and nearly doubles the bytes between hosts and homes.

## Earlier

On the 8 machines, the audit ran for 70 s at 2,000 events/s through power cuts on one and on all, a partition, a pause and clocks 12 hours apart.
All 15,651 verdicts were right, and none was inconclusive.
