# Committing on a quorum

## The problem

At `fd5eef8` a commit waited for all three members of its shard, and a member that missed one was wiped and copied whole. With 1,024 shards every machine is in some
commit's way at all times. One slow disk among 48 real machines took the whole cluster's p99 from 30 ms to 190. A pause of one second copied 6 GB on an aged cluster.
A zone that was cut off for 50 s gave 1,569 inconclusive verdicts.

## The choice

Each shard has a log that commits on any three of five acceptors: two holders, a witness and two spares. [The protocol](../docs/internals/protocol.md) describes it, and
[how-many-acceptors](how-many-acceptors.md) has the figures for three, four and five. The other decisions were these.

| question | chosen | rejected, and why |
|---|---|---|
| Who stores whole states? | Two holders. A spare keeps only the log's tail, and is sent it only while a member is late. | Three holders and a witness. That is half as much storage again, and with three zones one zone has two of the four. |
| Which consensus? | Multi-Paxos ballots with Raft's log matching. A ballot is an epoch of the control group and a round, so the two holders can take over from each other with no third party. | A view-change message in the style of Viewstamped Replication. The first entry of a ballot does the same job with one message less. A Raft library for each shard was not built, because its members all store the same and all get every entry. |
| How is a hop on two machines while a holder is late? | A small state goes whole to the spares. A large or pieced one waits for the second holder, and its key is copied first. | Sending changes only, from which a spare cannot rebuild the state. |
| Who notices a slow home? | Whoever waits for it appeals to the backup, which pings the home and compares it with its other peers. | A heartbeat for each shard, which costs frames when nothing is wrong. |
| What does a restarted disk count for? | It is weighed as sure, likely or lacking, from what the others know of it. | A mode that compared whole shards after a restart. The log made it needless. |
| How does a member catch up? | From pages of the retained log. | Wiping and copying, which remains for a member that the log no longer reaches. |

Queues ordered by a time to send, concurrent syncs, and sending every deciding commit to a spare at once were considered and not built.

## When is a member late?

This took most of the tuning, since each hedge is load, and load makes more members late. Figures are for five nodes, on eight-core machines unless noted.

| rule | result |
|---|---|
| Late for 20 times as long as the last delay (`dd2c083`, 16 cores) | The spares were never switched off: 870 bytes an event against 267, a p99 of 68 to 213 ms at 100,000 events/s, and 15,000 events a CPU-second at full speed. As few as 7% of hops were direct. |
| Late beyond three times the median | About 2,000 takeovers a second at full speed, and 40 µs an event against 16 at `fd5eef8`. A full node's answers come in bursts, so the median says little about the tail. |
| Late beyond the best peer's recent peak | 33.8 µs an event, against 17.6. |
| **Late beyond twice that peak, within a fixed bound** | 26.0 µs. |
| Never late | 24.5 µs, so hedging was no longer the main cost. |

The best peer's peak tells sickness from overload. If all peers are slow, it rises, and nobody is late.

## The cost in calm

| change | gain |
|---|---|
| Joining a peer's appends and answers into one message each | 335 to 328 bytes an event. I expected much more; the entries, not their headers, are the bytes. |
| Prefetching the monitors that a batch will touch | Full speed went from about 48% dearer than `fd5eef8` to about 28%. |
| Asking for huge pages again, which a clean-up had removed | 29.9, 31.6, 23.2 and 22.8 µs without; 19.5, 29.9, 20.5 and 19.8 with; 25.2, 23.6, 16.8 and 16.5 at `fd5eef8`. |

Full speed stayed about a fifth dearer, of which some 7% had come before the new protocol. At 10,000 to 33,000 events/s the cost was 6 to 13%.

## What else failed

- A host that got no answer from a slow fold fell back on a takeover, even from a leader that was only idle. That broke the leases of a busy key. The host now first asks the leader whether it lives.
- The first client that hurried deciding events asked for prompt answers for its whole stream. On 48 machines the syncs rose to about one an event. It now asks for each frame.
- [bugs-in-the-quorum-protocol](bugs-in-the-quorum-protocol.md) has the faults that the simulator and the model found.

## Storms of takeovers

With five nodes at 100,000 events/s, about one run in five had a p99 far above the others, and 600 to 2,000 elections in 3 s. A checkpoint or a collection holds a loop for 5 to 10 ms there, which is
over three medians. The backup then takes 200 shards, every host repeats what it has in flight, and that makes the next node late. Fixed limits of 40 and 60 ms gave no such run in twelve,
but would slow every failover. So a host now waits 2 µs for each commit that it has in a second, up to 50 ms. That is 4 ms at 10,000 events/s on five nodes, as before, and about 40 at 100,000.

| eight alternate runs of 4 s on 16 idle cores | p99, ms |
|---|---|
| before | 13.9, 14.1, 8.7, 54.1, 21.3, 9.3, 9.1, 12.3 |
| after | 10.4, 9.8, 9.5, 13.4, 8.7, 7.8, 9.0, 16.1 |

Six pairs on ten cores of an overloaded machine showed nothing: 10 to 500 ms before, and 71 to 377 after.
