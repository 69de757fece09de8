# One beat for the whole cluster

## The problem

At 250 events a second, a node of `5a0151f3` took 650 µs for an event, and at full speed 25. For each event it woke nine times, sent 4.5 frames and synced 1.3 times, all on cold memory. That bought a verdict in 5 ms, which nobody notices against 50.

Eight mechanisms batched a little each: [resting](resting.md), [gathering and rushing](verdicts-go-first.md), [deferral](patient-commits.md), [entry spacing](hubs-under-a-sudden-load.md), lingering, [the streams' gaps](spacing-writes.md) and the poller's pair, and [sending ahead](sending-ahead.md) saved a round trip.
None was aligned between nodes, so a verdict paid a wait on every leg, and each had to stay short.

## The design

[Mechanisms](../docs/internals/mechanisms.md#the-beat) describes it, and `protocol/beat` states its invariants. These were the choices.

**Who holds an event.** A prototype had the node read its streams only at the beat. That needs nothing of clients, but a flush lies unseen in the socket for up to a beat. We looked for a way to wake the node for a flush alone.

| option | why not |
|---|---|
| Watch a stream for some seconds after each flush. | The first flush is still held. |
| TCP's urgent byte. | A proxy drops it or puts it in the stream. |
| `SO_RCVLOWAT`, and a flush pads its write. | The node must then read every socket at each beat, and the library saves nothing. |
| **The node always listens, and tells drainers its beat.** | Chosen. A drainer writes 3 ms before the beat, while the node sleeps. The node holds what comes at other times. |

A drainer that is a little late must not cost its events a second beat. The events' stated ages settle that with no state: the node holds none beyond the age of a period and a wave. The same rule lets repeats after a fault through at once.

**How haste spreads.** The old code marked urgency in four kinds of message, and each layer passed it on. Now the core adds two bytes to every frame of a node that has a waiting sender, and a home passes that on once. No layer below knows of it. We first thought of passing on a time until which to hurry, but that spreads to all nodes of any cluster.

**The step.** Steps inflate the round trips that they are computed from: a ping that is sent in one step is read in the next. Ticks are therefore not aligned with the beat, so most pings fall between waves, and the step follows the least round trip of 2 to 4 s. The same pings keep the clocks together. Had they all ridden in the waves, clocks could have drifted a whole step apart before any message showed it.

**The sync** stays on its own thread, which now calls the kernel past Go's scheduler (`sys/thread`). An ordinary call that blocks has its processor taken away, after which the runtime's monitor wakes fifty times. We did not try `io_submit`: it can block in the file system, and would move part of the cost to a kernel thread where we don't count it.

## What went wrong

- **Carriers kept step.** They only pass a hub's bundles on, so nobody told them that a sender waited, and each leg took a step. In the simulator the slowest verdict beside a dead carrier went from 18 ms to 48. A bundle that goes by express now hurries its receiver.
- **A wave looks like a hub.** Sixteen frames in one iteration meant that a node was swamped. Frames that come in step no longer count.
- **Four of five syncs were off the beat** in the first run. They were the reminders of idle shards, which [ticking what is due](ticking-what-is-due.md) then aligned.
- **The stride made express frames miss their turns.** A verdict between two hubs took 16 ms in place of 13. A node with express traffic now rests only if commits are slow.
- **A cut that spreads** delays some verdict by over a second in 4 of 15 seeds, in 3 with `--beat 0`, and in 1 before this work. The home can then be reached only through the control group's leader, which tries one third node at a time, ever more slowly. Probing a detour sooner, preferring the home's zone, and more thirds for the leader each changed nothing. Letting every host try the leader at once left 2 of 15, but would swamp it when a zone is lost. It stays open.

## The ferry stays

We expected the beat to make the ferry needless. These are three alternating runs of 100 nodes at 250 events a second each, on 32 cores.

| nodes' µs an event | with the ferry | without |
|---|---|---|
| all hold shards | 348, 333, 333 | 383, 365, 373 |
| ten hold shards | 233, 227, 225 | 217, 221, 226 |

That is a tenth at most on loopback. But a holder among 1,000 nodes would get a frame from most of them in each beat, on networks where a packet costs ten times more, so we kept it.

## On real machines

Six holders and 30 one-core hosts ran the first version, with every verdict right. At a round trip of 2 ms, holders went from 170 µs an event to 84 and 98 at 250 events a second, and from 98 to between 39 and 50 at 1,000. Four things were wrong.

| what we saw | cause | change |
|---|---|---|
| In one run of three, and in all at 6 ms, holders gained nothing. | A step was 1.5 ms plus a whole round trip, and twelve had to fit in a beat. Past 2 ms there were none. | A step is 1.5 ms plus two thirds of one, and a wave may fill the beat. Beyond that, a node spaces its iterations. |
| Clocks were 1.2 to 2 ms apart. | Cluster time follows the latest message, so it lags by the way. | The leader tells each node its offset, which only the beat uses. In the simulator, phases are then within 0.1 ms at 2 ms, and 0.2 at 6. |
| Hosts went only from 231 µs to 203. | They woke in all eight steps. | A node with no seat sleeps from asking to committing, and then listens. |
| Across regions the p99 went from 606 ms to 629. | Events waited for a beat that had no steps. | From a round trip of 40 ms on, none waits. The simulator then shows 346 ms against 344 with no beat. |

Those four changes were measured only in the simulator. When a wave fills the beat, no ping falls between waves, and a long step would keep itself long. So nobody then rests for 140 ms in every 2 s.

## The result

Five nodes and 50 processes had eight cores of a quiet machine, with three runs in turn. The window opened after 13 s, since a new home stays awake for 12 and adds a third at the lowest rate.

| nodes' µs an event, at a node's rate | 285/s | 1,000/s | 5,000/s | p99, ms |
|---|---|---|---|---|
| `5a0151f3` | 692, 575, 628 | 325, 337, 364 | 91, 82, 94 | 4 to 16 |
| `d90df726` with `--beat 0` | 822, 816, 887 | 387, 393, 396 | 136, 137, 152 | 5 to 11 |
| `d90df726` | 199, 207, 235 | 76, 86, 94 | 36, 37, 40 | 53 to 58 |
| the goal | 157 | 84 | 23 | 75 |

So the medians are 3.0, 3.9 and 2.5 times less, where the goal was four, and the beat by itself gives 4.0, 4.6 and 3.7. With no beat a node now costs more than before, since the old batching is gone.
One sender that waited raised the cost at 1,000/s from 92 µs to 106 with 5 posts a second, and to 126 with 100, in single runs.

**The floor.** At 250 events a second a beat has ten events, and needs one sync (80 µs), nine wake-ups (20 each), 19 frames (9 each) and 25 µs for each event. That is about 70 µs an event.
An idle node takes 21 millicores, which is 85 µs more at that rate, and is the next bottleneck. Of its 370 wake-ups a second, 100 are Go's monitor, and as many keep that from taking the loop's processor. Heartbeats take a quarter of its CPU. We found no way to the goal of 5 short of slower heartbeats.
At 5,000/s, half of the CPU is the commit path on cold memory, and syncs, sockets and the scheduler take under a tenth each.

**The slowest calm verdict took 180 to 210 ms in those runs,** and 64 posters that wait carried 33,000 events a second in place of 115,000. We first blamed the beat. The cause was a [check of the time](ages.md), which made an answer that overtook its trigger at its own home wait 140 ms for a heartbeat. The home now asks the voters, and goes on when all have answered. On a busy machine, the slowest verdict of one run then took 69 ms, and the posters carried 155,000 and 213,000 against the release's 125,000 and 155,000.
In the same quiet runs, a flood's bystanders had a p99 of 1.2 to 2.7 s against the release's 0.2, while their own generator ran 0.1 s late. After that fix, on the busy machine, they had 127 and 156 ms. We did not trace it.

## Senders that wait

They get a stride in place of the beat: a crowded node begins its iterations at least 0.4 ms apart. Small posts at 33,000 events a second took about 147 µs with 0.25 ms, and 96 with 1 ms. With 0.5 ms, 64 posters in a closed loop lost 12% of their throughput.
A node can't tell posters whom a delay slows down from those whom it does not, and both may use it at once. So small posts take 109 to 118 µs against the release's 124 to 129, and the goal of half is missed.

**Lookups** told nobody that their caller waits, and a series of them was enough to make idle nodes keep step. One after another, they took 4.8 ms against the release's 2.2. A lookup now takes its node off the beat, as a post does.
On five nodes of a busy machine, in turn, the medians of 1,500 were 4.4, 4.6 and 4.3 ms before, and 2.2, 1.6 and 1.3 after. On a quiet one they took 1.7 ms against 4.8, and with 32 at once 5 to 35% more CPU. We did not measure what a few steady lookups cost a loaded cluster.

**Exporters of spans** wait too, but their connector told the node that nobody did. With that mended, `BenchmarkSpans` gave 22,200, 21,800 and 20,500 spans a second against 17,100, 16,800 and 16,900, with equal CPU. On busy cores, eight pairs of runs had shown no gain.
A lone exporter's small export takes 60 ms either way, probably since its references wait for `limits.AskBeforeCommit`.

## Drainers

A Go program that is otherwise asleep pays a wake-up for each beat in which it has an event. These are its µs and its threads' wake-ups for an event, side by side on a busy machine.

| | 25/s | 100/s | 500/s |
|---|---|---|---|
| `5a0151f3` | 190; 4.8 | 125; 1.6 | 247; 12 |
| a timer of Go's | 322, 348; 13 | 94, 100; 3.1 | 25, 34; 0.5 |
| a `timerfd`, which we kept | 272, 275; 6.6 | 79, 80; 1.8 | 30, 33; 0.4 |

So at 25 events a second it still costs more than before. Only a drainer in the node would spare it that wake-up.
A node with 20 Python rings at 25 events a second each took 113 millicores, and 238 before the beat. About half is its drainers, mostly in the scheduler. One beat and one grid of timers for all of them took its wake-ups from 1,660 a second to 1,360, with no change in CPU that we could show. The pumps' polls, which each process times for itself, are probably most of the rest.
