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

## The ferry stays

We expected the beat to make the ferry needless. These are three alternating runs of 100 nodes at 250 events a second each, on 32 cores.

| nodes' µs an event | with the ferry | without |
|---|---|---|
| all hold shards | 348, 333, 333 | 383, 365, 373 |
| ten hold shards | 233, 227, 225 | 217, 221, 226 |

That is a tenth at most on loopback. But a holder among 1,000 nodes would get a frame from most of them in each beat, on networks where a packet costs ten times more, so we kept it.
