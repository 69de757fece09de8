# One forwarding layer

## The problem

[On 500 real machines](where-the-time-goes.md), the cluster fell behind at 500,000 events a second with its holders two thirds idle, and one-core hosts carried each other's frames twice over.
[The ferry](ferry.md) and [hubs](hubs-under-a-sudden-load.md) had turns, paces, echoes, advice by event type and nudges, in five packages. [Sending ahead](sending-ahead.md) had already gone.

[Routing](../docs/internals/mechanisms.md#routing) describes what replaced them. It has two invariants, which `TestForwardingIsBoundedAndOutlastsAnyOneFault` checks on random clusters:
a link carries one bundle in a stride at any rate, and a frame arrives once, within three strides, beside any one broken node or link. The change deleted 1,315 lines and added 583, without tests.

## The model

Figures are single runs with every verdict checked, and cells give the median and the p99 in ms. The p99 of two seeds can differ by a third.

```sh
go run ./bench/model -zones 3 -skew 0.4 -packet 70us -holder-packet 30us -shards 256 \
  -nodes 500 -holders 42 -round-trip 2500us -steal 0.12 -rate 1e5 -life 8s -warmup 2s -for 2s      # noisy
  -nodes 250 -holders 24 -round-trip 1700us -steal 0.04 -rate 55000 -life 4s -warmup 1500ms -for 2s # calm
```

With 60 µs for every packet, the old code gave 118 and 293, and 3.5 frames an event, where the machines had 54, 284 and 4.2. But that filled the holders, whose real tunnels run on other cores and gave way at about 35,000 packets a second. So a holder's packet costs 30 µs.
That model then foretold the first real run below: 52, 109 for 46, 101 to 125, and 66, 153 for 67, 122. **It never showed the old code's collapse,** whose cause we therefore don't know for sure. The limiter and the hosts' shared core are the suspects.

## The options

These have the noisy machines and the beat of 40 ms. The last column is the median holder's share of its core, and a host gateway's where there is one.

| who forwards | 100,000/s | frames an event | 500,000/s | frames an event | busy at 500,000 |
|---|---|---|---|---|---|
| nobody, and packets are free | 48, 110 | 3.0 | | | |
| nobody | 65, 164 | 3.1 | 992, 1,667 | 1.4 | 0.98 |
| the ferry and hubs | **52, 131** | 2.2 | 139, 283 | 0.4 | 0.25 |
| holders, one copy, no standby | 84, 210 | 2.7 | 159, 903 | 0.8 | 0.57, and gateways 0.90 |
| holders, two copies, and a wave of twelve steps | 89, 234 | 4.1 | 113, 323 | 1.0 | 0.80 |
| the same with the usual eight steps | 84, 201 | 4.1 | 108, 508 | 1.1 | 0.83 |
| the same, and no burst of two bundles | | | 101, 247 | 1.0 | 0.78 |
| the same, with 150 µs for a neighbour in place of 100 | | | 109, 246 | 0.7 | 0.66 |
| **the same, with planes that share no link** | | | **100, 237** | 0.8 | 0.61 |
| fixed hosts, straight to the homes | 127, 275 | 3.9 | 390, 1,809 | 0.9 | 0.71, and 1.07 |
| fixed hosts, in three legs | 236, 590 | 2.3 | 1,309, 2,156 | 0.4 | 0.13, and 0.98 |

[The patch](one-forwarding-layer.patch) has the hosts and the long wave, against early drafts.

- **Forwarding does not pay at the ordinary rate.** We had expected 0.2 to 1 frame an event. But 42 gateways have 1,722 links, and 4,000 events in a beat hardly share them. So frames go direct until a node has too many, and an event at 100,000 a second still takes three or four.
- **A fixed gateway must be strong.** The ferry could use one-core hosts only because the role moved in every round.
- **Two copies beat a standby,** which we did not build. The row with one copy is its best case for frames. But each stall of a gateway would then be in the tail, and it needs acknowledgements and timers where copies need a serial.
- **Steps for the gateways gained nothing** among noisy machines, where a third of all frames miss their step anyway.
- **The ferry was better at the ordinary rate,** since it kept the events that decide nothing off the holders' sockets. We gave that up with its forecasts and nudges. The shorter beat wins the time back, but not the holders' work.

### What it costs

Where all nodes have one core and hold shards, and a packet takes 100 µs, the gateways are full. Forty-eight such nodes at 100,000 events a second went from 76, 119 to 173, 372, and a hundred from 73, 126 to 176, 543.
A stride of three times the length gave 105, 179 and 97, 166 before the beat was shortened. No node can see what its network's tunnel costs, so the stride is fixed for holders with several cores.

Two gateways of different planes that die together stop the frames that need both, until the view shows it. The ferry shunned each dead carrier within 22 ms.
A reader then missed a shard's last verdicts until its renewal, for 1.5 s. Now a second gateway that goes down has all questions repeated, which makes that 0.53 s.
Skipping a silent gateway would be quicker. We did not build it, since it would multiply the frames just when several gateways lag.

With five holders for 400 hosts the stride was 30 ms, and a key with 400 writers waited 54 ms in place of under 36. So it takes eight holders to forward at all.

## On real machines

Twenty-four holders with six cores and 226 hosts with one ran 3,000 rules, with a bare round trip of 1.6 ms and 9 at the p99. Each cell is one run. The first build had the beat of 40 ms, and planes that shared links.

| events/s | `12a2a419` | the first build | the same, all direct | 60 µs a neighbour | no beat |
|---|---|---|---|---|---|
| 55,000 | 42, 113 | 46, 125, and all forwarded 59, 112 | 47, 101 | | 12, 48 |
| 275,000 | | 67, 122 | | | |
| 550,000 | 270, 5,624 | 72, 147 | 70, 218 | 68, 162 | 45, 103 |
| 1,000,000 | carried 779,000 | **68, 228, all carried** | | | |

At 550,000, a host's node and tunnel took 59 µs an event in place of 148, and a holder's 64 in place of 58. Choosing and passing on took 3% of a holder's profile at a million.
A holder that sent 9,500 frames a second kept its round trip. At 13,000 that had doubled, and at 14,500 direct ones it had tripled, with 29 takeovers a second.

## The beat gives way

The wait for the beat was 45 to 55 ms of those p99s. These have the calm machines.

| | 55,000/s, direct | frames an event | 275,000/s, forwarded | frames an event | the same with a stride of 10 ms, as among 1,000 |
|---|---|---|---|---|---|
| 40 ms | 52, 109 | 3.4 | 66, 153 | 0.9 | |
| 40 ms, and the turns in phase | | | 60, 118 | 0.8 | |
| 20 ms direct, and 10 to 15 forwarded | **29, 62; 36, 87** | 3.4 | 45, 99 | 1.1 | 67, 122; 68, 128 |
| the same, and the turns in phase | | | **39, 113; 40, 91** | 1.0 | **52, 115; 56, 126** |
| none | 19, 79 | 5.1 | | | |

At first each node's turns had a random phase, so a frame waited half a stride at each leg. Now hosts send on the beat, gateways a leg later, and their answers to hosts a leg after that.
The period goes by the cluster's size and round trip, on which all nodes agree. We thought of following each host's own tail, but a host sees eight verdicts a second, and a shorter beat changes the tail that it is judged by.

Acknowledgements had a p99 of 190 ms in every real run. That is `limits.DeferAnswers`, for senders that don't wait, and no verdict waits for it.

### The second real run

The same shape of cluster, on noisier holders, ran the shorter beat with the turns in phase. Each row is one run, and gives the slowest verdict too.

| events/s | | median, p99 and slowest, ms |
|---|---|---|
| 55,000 | | **32, 74,** 401 |
| 56,000 | with a burst at one depot | 27, 62, 189 |
| 55,000 | three holders are replaced | 37, 95, 415 |
| 550,000 | | 51, 108, 513 |
| 550,000 | with the stride of 1,000 nodes | 64, 141, 524 |
| 550,000 | a holder is cut off and loses power | 52, 142, 1,275 |
| 550,000 | a zone's eight holders are cut off, and come back | 54, 302, 6,070 |
| 1,000,000 | for a minute, all carried | 61, 235, 2,595 |

We took the 6 s for hosts that had lost both gateways. But only one host had a queue or a retried event, and it had 3% of its core idle and 40% stolen, before the cut too.
The search did show a gap in the model. Only a dense node watched its gateways, so where just the homes were dense, that cut delayed verdicts by 1,104, 1,160 and 1,614 ms. A host that is owed an answer now watches too, and they take 274, 286 and 399.

## A thousand nodes

These have the calm machines, with 42 holders and one reader of all verdicts. The last column is the median holder's share of its core.

| | events/s | median, p99 | frames an event | busy |
|---|---|---|---|---|
| the ferry and hubs | 100,000 | 46, 101 | 2.8 | 0.30 |
| gateways, and a holder is dense from 13,000 frames a second | 100,000 | 45, 112; 44, 105; 43, 123 | 4.2 | 0.61 |
| from 16,000 | 100,000 | 41, 92; 42, 105; 41, 99 | 3.9 | 0.54 |
| **and it counts as behind only with twice the frames in an iteration** | 100,000 | **40, 94; 42, 109; 42, 82** | 3.5 | 0.48 |
| the ferry and hubs | 1,000,000 | 133, 236 | 0.4 | 0.27 |
| gateways | 1,000,000 | 61, 123 | 0.5 | 0.88 |

A few dense holders are the worst state, since all the others then pass their frames on and still have their own direct ones. We first blamed a limit that they had learnt during the fill, but forgetting that changed no figure.

## A hundred processes

These are three alternating runs on 32 quiet cores, of `bench/onemachine --nodes 100 --rate 25000 --live 25000 --warmup 14s client-33k` with `ROVE_SPOOL=off`. Every verdict was right.

| | nodes' µs an event | p99, ms |
|---|---|---|
| `5a0151f3` | 484, 487, 469 | 32, 42, 27 |
| `f446ad81` | 239, 210, 215 | 54, 54, 54 |

**That is 2.3 times less, and the goal of a third is missed.** The gain is that of the beat, rounds and few holders, since at this rate few frames should be forwarded.
In the model such a cluster takes 2.3 frames and 1.6 wake-ups an event, and forwarding them all gave 2.5 frames. Fewer would take fewer homes, or answers that wait for another frame.

## The host's limit

- **Wrong:** we began with eight times the idle limit in a large cluster, and the first real run had that. It let a flood swamp five slow holders for good, which two long tests showed only after it had landed. Without it the model's p99 was the same within its noise.
- **No gain:** room for 200 ms of a host's usual commits left the mean wait for a place at 0.7 ms.
- **Kept:** the target, and the ceiling beside bystanders, allow for the gateways' legs. The ceiling assumed operations of 20 ms. At 45 it held a host to about 5,000 events a second for as long as the backlog that this caused. That is computed, and we never saw it in a run.
- **Kept:** among distant nodes no commit counted as prompt, so the limit grew by an eighth in a round. Sixty nodes in three regions (`-apart 70ms`), two seconds into 150,000 events a second, had 2,462, 3,630 with the old code, 1,132, 2,276 with gateways, and 341, 1,007 with this too.

At 15,000 events a second those regions went from 298, 643 to 288, 597.

## Detours

They share the records and the bundles, but their probes stay. Telling a cut from an overload is most of their code, and gateways don't help with it. A late peer's frames could go by all ways at once, but that triples them toward a node that is only slow, and a cluster of three has no planes.

[A cut that spreads](a-cut-that-spreads.md) delayed some verdict by over a second in one seed of three. Cells are the slowest verdict in ms, in the worst of 12 to 24 seeds of 120 nodes.

| | the leader is outside the zone | inside |
|---|---|---|
| before | 3,466 | 4,851, as a second's p99 |
| any third node uses its own detours, as only the leader did | 629; 848; 2,118 | 3,665, and one seed lost shards until the zone's return |
| that, and trying the thirds of other detours first | 1,104 | |
| that, and three thirds in a round | 980 | |
| the leader's detours count toward a failing zone | **523; 457** | 4,128 |
| and a leader with detours to two zones hands over | | **933; 622** |

Better searches lost, and the patch has both. Late in the cut four thirds in five are cut off too, so the homes must leave before then. They had stayed because the zone's nodes all remained up by detours.
A leader inside the zone called the survivors down. That [left some shards a quorum in one zone](bugs/a-quorum-in-one-zone.md), which placement now prevents.
