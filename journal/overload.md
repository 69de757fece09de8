# Overload

[A fair queue](#a-fair-queue) is the present design. The sections before it are how we got there, in the words of their time:
the window is now the limit, a visit an operation, and arrears lag.

**Problem.** One benchmark run, on a host that withheld much of its CPU, fell 88 s behind at 150,000 events/s.
Five nodes and the load on three cores, offered that rate for 5 s through 1,000 clients, showed a collapse that fed itself:
not finished after 170 s, and up to 1.1 GB a node.

**What fed it.**

- A node held up to 24 MiB, about 20,000 events. A slow node needed seconds for those, so hosts, homes and clients all sent them again.
- Each turn read as much from each of 200 streams as from each peer, though only peers bring the answers that make room.
- A stream that waited for room was not read, so nobody saw that its client had reconnected. Such streams held 618 MB in one node.
- Homes reported members that were only behind as stalled. They were replaced, and copied to: 84,000 epochs against 7,000.

## First try: less room (`ee26265`, taken back)

| one run each | result |
|---|---|
| streams read 64 KiB a turn and peers 2 MiB; streams dropped after 5 s without room; resending backs off; a member that answers in other shards gets five times as long | one run not finished after 75 s; another 29,000 events/s, p99 34 s, 153 `missing_event`, about 290 MB |
| the same, with 8 MiB of room | 54,000 events/s, p99 10 s, no bad verdict, about 135 MB |

A one-event POST beside a body of 50,000 events then got 429, the burst scenario dropped 32,861 events, and
`TestSlowFoldEndsOnABusyKey` failed. A fixed number also can't suit both a fast machine and 400 hosts on 25 holders.

## The design

1. **A host keeps a window of visits** (now `host/limiter.go`), by the time from a commit to its answer. Other visits wait in a line at the host.
2. **Senders take turns at that line** (`api/budget.go`). The 24 MiB still bounds memory, and no longer sets the delay.
3. **A stream's frames are taken in pieces**, smaller the more streams wait. Every client hears from its node several times a second,
   so none reconnects, and a waiting stream holds 16 KiB. That made dropping streams, and a larger ration for peers, unnecessary.
4. **What is only slow is not repeated.** A host's timeouts grow by the time that commits lately take, except a slow fold's hold.
   A member that answers in other shards gets five times as long, as in the first try.
   That went too far for an entry that was really lost, as can happen just after a restart: it was not sent again before its member was reported as stalled.
   In rolling restarts of six processes under load, verdicts waited 3.7 s, in ff59586 too. A member that has answered a later entry of another shard is now sent the tail after the usual 0.2 s.
   The longest waits of three such runs were then 214, 204 and 203 ms (`internal/sim/resend_test.go`).

Weighed on paper:

| option | why not |
|---|---|
| time whole frames and bodies in `api` | One slow key makes every frame late. The host sees single commits, and the simulator can run it. |
| count events, not visits | 10,000 events of one stalled key would fill the window, though they cost one commit. |
| go by the quickest answer | The queue gathers at the slowest holder, and shards without it stay quick. A round is late if one commit in 32 is. |
| one fixed time for "late" | A slow disk or a distant peer would shrink the window to nothing. So the target grows as the window shrinks: 6 s over the root of its size, from 60 to 300 ms. |
| a window for each shard | Stalls would stay apart for free, but the smallest total is 1,024 visits for each host. |

## What the simulator changed

The first version already ran at capacity on real nodes. `World.ByteTime`, which makes simulated nodes slow, showed three faults in it.

| fault | seen as | change |
|---|---|---|
| A visit gave up its place after 200 ms, in case its shard had stalled. | 80 hosts on 5 holders filled the queues before any answer came to shrink a window. They collapsed. | Silence proves nothing. A visit gives up its place only when a later commit has overtaken it, and a silent window grows by four probes a round. Keys of a shard that the view shows as not serving need no place. |
| Visits were started after most of their 3.5 s had gone by in the line. | The same bytes, and goodput falling from 11,000 to 7,000 events/s. | In a crowded cluster they are given up unsent. |
| An idle window was 1,024. | Nodes good for 440 events/s each collapsed. | It is 256 times the share of nodes that hold shards, plus what the last round committed. |

Simulated time for an event, with few events in flight and with every sender's whole backlog submitted at once. No member was replaced.

| cluster | few | flood |
|---|---|---|
| 5 nodes, good for 2,100 events/s in all | 480 µs | 481 µs |
| 80 hosts on 5 holders | 89 µs | 97 µs |
| 400 hosts on 25 holders | 23 µs | 18 µs |

Without the change, neither case of `TestOverloadedClusterRunsAtItsCapacity` ends in a simulated minute.

## Real nodes

Five nodes, on a machine that other work kept at a load of 20 to 70. Single runs, with every verdict checked.
The first two rows are of the first version; the last gave 45,500 events/s and 108 MiB for the first row.

| nodes' cores | offered, events/s | acknowledged | largest node | verdicts |
|---|---|---|---|---|
| three, shared with the load | 150,000 for 5 s, library | 44,000 | 110 MiB | all right |
| the same | 250,000 for 5 s, HTTP | 44,000 | 130 MiB | all right |
| two | 100,000 for 7 s, and one node killed | 25,000 | 105 MiB | all right |
| one, good for 23,600 | 50,000 for 21 s | 20,000 | 113 MiB | 11,562 of 145,173 inconclusive |
| the same, with `--pending-timeout 2m`, later | the same | 15,000 | 110 MiB | all right |
| the fourth row, without the change | the same | stopped acknowledging | | |

Below capacity nothing moved beyond the noise. Three alternate runs on six cores, before and after: 87, 97, 94 and 92, 94, 94 thousand events/s
at full speed through the library; 141, 147, 124 and 128, 141, 149 over HTTP.
With one rule and 40 processes, p99 was 8.5, 11.1, 7.2, 5.8 and 6.9, 11.2, 8.5, 9.7 ms at 33,000 events/s, and 50, 75, 51, 41 and 63, 67, 37, 43 ms at 100,000.
The audit's kill, deaf and burst scenarios, once each, gave like waits and no drop. With a stuck disk, other keys waited at most 118 ms before and 205 ms after.
Our guess was that no commit was prompt enough to count as overtaking, so now any that is in time does; one more run then gave 62 ms.

## A stall that lasts

With no control group there is no failover, so a dead node's shards stall for good. `TestLastingStallDelaysNoHealthyKey` offers
one host up to 5,000 new keys a second, and sends the stalled ones again. The table has the longest simulated wait of a healthy key.

| cluster | healthy new keys | no window (`2a34841`) | window | with silent shards set aside |
|---|---|---|---|---|
| 5 nodes, 1 dead | 40% | 6 ms | 6 ms | 6 ms |
| 12 nodes, 5 dead | 9% | 6 ms | 377 ms | 176 ms |
| 5 nodes, 1 dead | 3% | 5 ms | 717 ms | 216 ms |

In every run the later half of the keys waited under 7 ms. We had expected worse, but once a healthy key gets through, it overtakes the rest.
The harm came while none did, since four probes in 300 ms seldom hit a healthy shard.

A host now notes which shards owe it an answer (`host/silence.go`, since deleted). After 100 ms their further visits leave the line, and take no place
from other keys. A full window that hears nothing also probes at every tick. The difficulty is that the start of an overload is silent too.
These are the times for an event in the flood of 5 slow nodes, where few events in flight take 490 µs:

| visits to silent shards get | flood |
|---|---|
| (before the change) | 481 µs |
| half a window of their own | 622 µs, which fails the test |
| the same, without the probes at each tick | 686 µs |
| eight places of their own | 545 µs |
| places only while the window has room (chosen) | 545 µs |

So the shorter wait costs these very slow nodes 11% over a flood of 8 s. With 80 hosts on 5 holders it was 95 µs, against 97 before.
Eight places did as well, but stalled shards could fill them and keep out a healthy shard that is silent only because of one slow key. That was weighed on paper.

Five real nodes on two shared cores, in alternate runs of `onemachine overload`, acknowledged 45, 49, 43 and 26 thousand events/s before,
and 45, 44, 35 and 25 after, with every verdict right. The last pair had 1,000 clients, and the others 200. In the run of 35 the load's own CPU
for an event rose by a quarter too, so the machine was probably slower. A loss of a few percent can't be ruled out.

Later we saw why healthy keys waited at all: the window filled in 80 ms, and nothing counted as overtaken before 100. Now ten times the overtaking
commit's own time is enough, if that is less. With a fixed margin of 20 ms the three rows became 6, 6 and 5 ms, and the test now allows 30 ms in place of 300. Probing sooner as well added nothing.

## Fair shares

**Problem.** Long overloads caused `missing_event` with no machine lost. On 25 machines the sampled keys all ended on one healthy host.
We logged each host's window and each machine's backlog once a second. The run was 25 local nodes on seven cores, at full speed over streams for 45 s,
with 300,000 events waiting, a kill and a pause. It gave 50,951 inconclusive verdicts. Our first guess, a window at its floor, was wrong there: no window that we sampled was under 100. There were three causes.

1. **Equal shares were the wrong aim.** Every host got about 3,000 events/s, but machines differ several times over in what they send. So the backlog left the quiet machines and gathered at the busiest:
   89,000 events at one, which is half a minute. Spread evenly, the same backlog is 4 s.
2. **The load's streams starved themselves.** They gave a batch of 512 KiB 5 s, however steadily answers came, and then sent all of it to the next node. With 64 streams sharing 3,000 events/s, no batch could finish.
   They also never went back, so a restarted node sat idle while its neighbour carried two machines. That would explain a healthy host on the real machines, but we could not repeat that run.
   The library does neither, and since `f07ebd9` nor does the load.
3. **Small windows had nothing to even them out.** Below 400 the target was a flat 300 ms, so a host whose commits were a little slower shrank to the floor. Only the simulator showed this:
   with 20 hosts on 5 holders, a holder got 298 events where the median host got about 2,100. The target now goes on growing, by the fourth root, and the figures are 1,010 and about 2,700.

**How a node learns who is behind.** An event that makes waiting events ready shows how long they had waited, and that is the very time that `--pending-timeout` bounds.
It needs no new message, and works for HTTP and old clients too. It sets a weight for the stream and for the host (now `host/lag.go`). Weighed on paper:

| option | why not |
|---|---|
| senders state each event's age | It changes the stream's format, and HTTP senders would not do it. |
| weigh by how long a sender has had a backlog | In a long overload all have one, and they would tie. |
| hosts that are ahead hold back | One dead sender leaves gaps everywhere, and would slow a cluster that is not overloaded. |

Single runs of that case, on a machine whose other cores were busy. Throughput varied with that, from 60,000 to 109,000 events/s, so it shows nothing.

| nodes | the load's streams | inconclusive | p99 and longest wait for an acknowledgement, s |
|---|---|---|---|
| equal shares | old | 50,951 | 44, 48 |
| weights, with a target of at most 300 ms, and smaller cuts for more weight | old | 10,228 | 41, 47 |
| as landed | old | 445 | 22, 46 |
| equal shares | new | 860 | 22, 46 |
| weights, with a target of at most 300 ms | new | 0 | 19, 22 |
| the target times the root of the weight, up to 750 ms | new | 0 | 10.5, 22 |
| the same up to 1 s, and growing for small windows (chosen); 40 s | new | 0 | 10.6, 17 |
| the target of the size divided by the weight; 40 s | new | 0 | 12.5, 21 |
| the chosen one, with a weight that grows as the square; 40 s | new | 0 | 10.4, 16 |
| as landed | new | 0 | 11.4, 21 |

The first try was weak because a host that is behind is itself the slowest node. Its own commits are late first, so it must bear a longer delay than the others do before they yield.
The price is that commits may take up to a second while some host is far behind. The simulated flood of 80 hosts on 5 holders also went from 95 to 100 µs an event, and that of 5 nodes from 546 to 510.

A test for the weights found one more fault. A host kept a window of thousands while idle, and its next flood stopped a slow simulated cluster for at least 10 s. An idle host now forgets it.

The audit's case of five nodes with 500,000 events waiting went from 1,318 inconclusive verdicts to none, and its longest wait from 38 to 14 s, with the new streams.
Two pairs of runs offered 25 nodes more than they could take at a fixed rate, with no fault and with the new streams on both sides. At 130,000 events/s for 40 s, inconclusive verdicts went from 120,509 to none,
and at 160,000 for 35 s from 39,987 to none. These, and the rows "as landed", overstate what the weights do: the later program had other gains too, and took 105,000 and 111,000 events/s where the earlier took 62,000 and 78,000.

Below capacity the machine was too busy to show whether anything changed. In 13 alternate pairs, the median p99 at 33,000 events/s was 14.3 ms before and 12.5 after (8.0 to 75, and 7.7 to 416).
In eight at 100,000 over HTTP it was 59 and 61. Three pairs at full speed gave 269, 249, 243 and 263, 237, 243 thousand events/s.

Through the library, with an early form of the weights, five nodes with 200,000 events waiting had no inconclusive verdict before or after, and little changed: the longest waits were 17.2 and 16.7 s.
In a simulated closed loop of very slow nodes, good for 400 events/s each, no variant clearly beat equal shares: a key's events were at most 15 to 30 s apart, against 17. Rounds there have too few commits to steer by.

## One queue

**Problem.** Three times the capacity for 60 s left `fd5eef8` at under half of its capacity for minutes. A bystander with 500 events/s had a p99 of 95 s,
and a fifth of its verdicts were inconclusive. Admission had six parts, half of them outside the simulator.

**Method.** Five nodes shared two cores. We measured their full speed, started a checked bystander of 50 processes, and then offered three times that speed through 1,000 clients.
Each host logged its queue once a second. Other work kept the machine at a load of 45 to 150, and full speed varied from 20,000 to 27,000 events/s.
All figures are single runs, and the replication code changed between some. Only differences of about a half or more mean much.

### The causes

The profile blamed `coldTables.get`, which was only the last link.

1. **A stream's turn took at most one frame.** A client that sends each event as it happens got one event a round, whatever its portion. We found this by reading.
2. **Senders drifted apart.** The busiest process sends 2,100 events/s and the quietest 22, and an equal share was 23. A weight of at most 32 can't make up a ratio of 100.
   So a key's events came tens of seconds apart. Live monitors outgrew the cache, and then timed out. The CPU for an event rose from 54 to over 200 µs, much of it in Pebble's reads and compactions and in timers.
3. **Clients left and sent everything again.** One round of over a second was enough. Each new stream brought a fresh quota, which made the next round longer. One host knew 2,900 senders where there were 210 clients.

### The design

The host queues batches, and takes them as its limit allows (`host/queue.go`). `request.Sink` has the whole interface, and `ingest` only keeps to the quotas that it is given, and bounds memory.

| part | why |
|---|---|
| A quota counts events, over any number of frames. | Cause 1. |
| A sender's weight is the square of its lag, and a round lasts 500 ms. | Cause 2. A ratio of 100 then needs a lag of 5 s. |
| A backed-up node that is acknowledging events sends empty frames of answers. A new stream gets no more than an equal share. | Cause 3. |
| A sender earns credit at twice the rate that it had in calm, and events with credit go first. | An equal share does not protect the bystander, whose busiest process sends 68 events/s. |
| A small body that was told to try again goes ahead of other small bodies. | They have no quota. In the simulator a writer's longest wait fell from 9.6 to 3.7 s. |
| An overloaded host neither appeals nor resends for about 2 s. | With 80 simulated hosts on 5 holders, a flood's time for an event fell from 202 to 110 µs through the later resending alone. |

| step | flood | bystander's p99 | its inconclusive verdicts |
|---|---|---|---|
| the queue, with equal shares going first | 20 s | 35 s | 34 of 3,139 |
| credit by usual rate, with no bound on its sum | 15 s | unfinished, and throughput halved | |
| its sum held to 80% of the throughput, and learnt only after 2 s of calm | 15 s | 1.5 s | 0, and none in the flood |
| the design above, but a backlogged sender saves only half a second of credit | 30 s | 8.7 s | 0; 2.5% in the flood |
| the same, with none of the bystander's processes replaced | 58 s | 56 s | 179 of 14,490 |
| it saves 4 s (chosen), with none replaced | 30 s | 1.5 s | 0 |
| the same, with about six replaced during the run | 30 s | 16 s | 0 |

In the run of 58 s the cluster took about 20,000 events/s on average until the backlog was gone, where it had taken about 26,000 in the flood's first half minute. Its worst 5 s gave 10,000.
In the floods of 30 s, throughput stayed near the full speed that we had measured. In one we saw the backlog end, and the bystander's p99 was back under 30 ms at the next sample, 3 s later.
The last two runs were stopped 75 s after they began, with the backlog still draining.

We first blamed the bystander's long waits on replaced processes alone. The run without any showed a second cause: a sender with a backlog spends its credit once in a round,
and a round took longer than the credit that it could save.

### What we tried and took out

- **A smaller limit while a host has bystanders.** With a target of a quarter, the bystander's p99 fell to 200 to 400 ms at first. But one host had no bystanders, kept its large limit, and took about three times the others' share.
  Its senders ran ahead, and the cluster collapsed as before. The hosts would have to agree on it, which needs a flag in commits and their answers. We did not try that.
- **A smaller limit for all.** Fixed at 128 and 320, it gave p99s of about 180 and 250 ms in most seconds, at about 23,000 and 25,000 events/s, where a free limit gave 30,000 or more.
  A target of a third gave about 280 ms against 650, and 14,500 events/s against 17,500. None reached 100 ms, so we kept the throughput.
- **Refusing bodies in the core.** It was simpler, but refused bodies had been parsed and traced, about twice as many events as were committed. Bodies now wait for a quota before they are parsed.
- **Remembering retried events by their digest.** The test passed, but by luck: a digest leaves out the key and the identity.
- **An equal share for new senders until their first backlog.** The bystander's p99 was 9.4 s against 8.7. The cap on credit was still wrong then, so it deserves another try.

### Each old mechanism alone

| mechanism | with | without | decision |
|---|---|---|---|
| silent shards: a healthy key's longest simulated wait, in the three cases of `TestLastingStallDelaysNoHealthyKey` | 4.6, 4.7, 5.3 ms | 4.6, 4.6, 4.8 ms | Deleted in `bae360c`, with the ingest turns and the window of heavy bytes. |
| lag: marked monitors at one node, about a minute into a flood | 13,800 in 270,000 events | 18,600 in 179,000 | Kept. Both runs still had the smaller limit, and collapsed. With lag and without that limit, none did. |

Silence turned out to matter in one case. After other changes, the thinned case met a gap of 70 ms between healthy keys, the limit filled, and a key waited 76 ms against 5.6 with silence.
Now an operation gives up its place by its age alone, for 100 ms after another was overtaken. That gives 5.0 ms, in ten lines.

The pace, the resending and the appeals now follow one median of the commit times.

### What that left

The bystander's p99 was far from 100 ms, and a process that started during an overload had no usual rate. One flood of 10 s through HTTP ran at about 20,000 events/s, where full speed was 31,000.

## A fair queue

**Method.** Five nodes shared two cores. The flood of 1,000 clients had a third core, and the bystanders a fourth. Their generators were at most 3 ms late at p99, so they were not what starved.
Other work on the machine's other cores moved the capacity between 25,000 and 70,000 events/s, sometimes within one run. Figures are single runs of 20 to 45 s at 105,000 or 150,000 events/s, unless they say otherwise.
The generator holds at most a million events back, so after about 10 s the flood is a closed loop with that backlog.

### Where a bystander waited

1. **At its host, for seconds.** In 45 s its p99 rose from 0.3 s to 11 s. One that posted small bodies, and so needed no credit, had 0.95 s. One that started in the flood had not sent its 500 parcels' history when the flood ended.
2. **In every node's iteration, for longer and longer.** The mean commit rose from 125 to 290 ms. Every host took itself to be behind, and so bore later commits.
3. **Not on the disk.** A sync took 2 to 4 ms.

With the new queue, the host's own wait was 0 ms at the median and about 10 at p90. The hop took 0 and 35 ms, and the commit 60 and 115.
So what remains is the limit divided by the throughput. A node takes in all that is ready, and a commit waits through about nine of its syncs' intervals. There is no single queue for it to skip.

### Throughput against delay

One flood of 70 s changed a fixed limit every 1.5 s, so that the machine's noise hit all sizes alike. These are the means of four nodes.

| limit | events/s a node | share of 1,024's | bystander's wait for its acknowledgement, p50 and p99 in ms |
|---|---|---|---|
| 128 | 5,670 | 67% | 23, 66 |
| 256 | 6,730 | 80% | 40, 159 |
| 512 | 7,980 | 94% | 70, 187 |
| 1,024, about the old one | 8,450 | 100% | 132, 328 |
| 2,048 | 9,410 | 111% | 252, 666 |

An iteration has a fixed cost in packets, syncs and wake-ups, so efficiency follows the limit, and the delay then follows the machine's speed.
With 0.4 core a node, **no limit gives both 90% and 100 ms**. We kept the throughput. A large limit's target is now a minute divided by its size, at least 30 ms, plus twice the quickest commit.
That settles at 400 to 600 here, and should cost about 6% of full speed by this table. Small limits' targets are a fifth shorter than they were.

| tried | result |
|---|---|
| 2.5 s over the root of the size, for all sizes | Among 20 simulated hosts one got 129 events where the median got 1,900. |
| the quickest commit of all time, slowly forgotten | After the network had slowed, healthy keys waited 177 to 199 ms, where `TestKeysOfAPausedNodeFillNoWindow` allows 100. The last round's quickest passes. |
| no jump in the limit for 5 s after a cut | It failed `TestLimitFollowsTheTimeToCommit`, and we had no figure for its gain. |
| a small limit only while there are bystanders | On paper. Hosts must agree on it, and at full speed the quiet processes look like bystanders too. |

### Who goes first

Max-min fairness alone fails twice. An equal share was about 35 events/s, and the bystander's busiest process sends 68. And the flood's quiet senders would run ahead of its busy ones, until their events timed out.
Both have one cure: a sender whose events only wait for others gains nothing by its share, and should give it up. So the queue is a self-clocked fair queue, and we looked for the right cost of an event.
We logged the newest parcel that each sender had reached, which shows how far apart they are.

| cost of an event | the flood's senders | bystander's p99, with the old limit |
|---|---|---|
| 1, and 1,024 times the square of the share of early events | The longest wait was 12 s after 25 s. Shops, whose events mostly follow nothing, are seldom early. | 0.55 s |
| the square of the sender's longest wait, over that of the longest wait for it | The longest wait was 13 s after 25 s, and growing. | 2.8 s |
| the same with a cap, and no floor of 1 | 25 s after 35 s. A few new processes were far ahead, so everyone looked late, and a cost of 1 bought about 100 events/s. | 0.75 s |
| the same with steps half as long | 25 s | 4.5 s |
| counts of early events against those waited for, in place of times | From p10 to p75 they were at parcels 91,000 to 108,000. Shops were at 189,000. | 0.47 s |
| the same, with a memory twice as long | alike | 2.0 s |
| counts, only after an event was seen to wait for 500 ms | 75,000 to 122,000 | 0.25 s, with a smaller limit |
| counts, after that or after a backlog (chosen) | 135,000 to 146,000, and shops at 167,000 | 0.31 to 0.36 s, with a smaller limit |

Times were our first guess, and the old design's. But the longest wait is set by whoever is furthest ahead, and a process that has just replaced another is ahead by the whole backlog. Counts ignore how far.
A host's weight now comes from the same counts. They sum to nothing over the cluster, so the hosts can no longer all be behind, and the mean commit stayed level through a flood.

A well sender can be early too, when a call overtakes a batch. So early events count only for a sender that has had a backlog for 200 ms, or whose event was still waiting 500 ms later.
The host sees the second for free: the monitor is still there, at the same version. The usual rate is gone. A sender can save 256 events of its share, which carries it through a flood's first seconds.

Small bodies first had the virtual time as their tag. Senders with savings then went before them, and a bystander that posted had a p99 of 0.88 s against the library's 0.46. As one sender with savings of its own it had 0.23 against 0.28.
They pass the limit only beside another's backlog. Where they were the flood themselves, that only lengthened the queues: a crowded key's longest simulated wait was 4.3 to 6.7 s over four seeds, against 4.1 to 5.3.

### Floods through HTTP

The nodes refused 350 bodies a second, and took about 40. Throwing those away was only 2.5% of their CPU. The cost was in the sender, which offered each to every node in turn, and moved all of its later calls too.
So events were folded far from their keys' others, and hops rose from 0.43 an event to 0.66. `apiclient` now stays with a node that has taken some of its events in the last 2 s, and hops are 0.41.

Each try was also a fresh lottery, which by our sums some bodies would lose for longer than `--pending-timeout`. A node now knows a refused body by a hash of its first 16 KiB, and gives it its old place in line.
We did not measure that change by itself.

The library's hedges were no part of the problem. Streams grew from 1,080 to between 1,100 and 1,260 in a flood, and no event was answered with a retry.

### Whole runs

[A later entry](figures-with-lanes-and-the-ferry.md#past-capacity) has the runs of 60 s. The one that carried 75% had measured its capacity at 54,700 events/s, where the other two found 25,700 and 34,000.

These are short alternate runs at full speed, with nodes and load on four cores, in thousands of events/s. The shorter queues seem to cost HTTP about 8%, and the library less than the noise.

| | before, at `160ee38` | the queue | the queue and the smaller limit |
|---|---|---|---|
| library | 88, 78, 95 | 74, 83, 95 | 82, 85, 89 |
| HTTP | | 177, 165, 145 | 135, 259, 120 |
| HTTP, later | | 87, 111, 121, 112, 105 | 88, 101, 104, 103 |

The smaller limit left the p99 at 10,000 events/s alone: 20 to 23 ms before and 20 to 24 after, on those crowded cores.

## What is left

- **A bystander's p99 is over 100 ms on small nodes,** as above. To do better, its messages would need iterations and syncs of their own.
- **A flood's own verdicts can be `missing_event`.** A process that replaces another is ahead by the whole backlog, and so are senders whose events mostly follow nothing. They are slowed but never stopped, since a client leaves a node that answers it nothing.
  A timeout that stood still during an overload would end this, but would break the promise of when it fires.
- **A sender that nobody waits for** pays less again only over about 1,000 events. In `TestEarlySendersYieldAndLeaveRoomForANewOne` such senders had 13,000 events taken where those before them had 37,000. No event waits for that, but verdicts come later.
- **A flood's first seconds** can delay a few of a bystander's events by 1 to 1.5 s. Our guess is that it hedges them to a second node, where it has no savings.
- **Senders that never wait for each other** get equal shares, so a bystander that needs more than such a share falls behind with them.
- **Large clusters** have small limits, whose targets are still 300 ms and more. We ran those only in the simulator.
- Clients of `fd5eef8` ignore the empty frames, so they can still leave in a crowd. We did not measure them.

To see it: `go run ./bench/onemachine flood http-flood overload http-overload burst`.
