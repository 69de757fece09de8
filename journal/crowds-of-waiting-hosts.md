# Crowds of waiting hosts

**Problem.** On 400 one-core machines, 3 to 5 of 16 load machines had events that waited about 20 s, mostly after the load had ended
([equal-machines.md](equal-machines.md)). We suspected keys with hundreds of writers. No logs were kept.

**Result.** The simulator has a stall that fits, and it needs no such key. Hosts that waited for one late shard sent its holders so many reminders that they
stayed late. Reminders are now spaced by the size of the cluster. **That this was the stall on the real machines is an inference.** They were not run again for this entry.
We also found three ways in which a stalled key held up other keys, and made keys with many writers quicker.

## The stall

A load machine owns 64 of 1,024 shards, so one stalled shard is 1.6% of its events, and a node leads two or three. That fits "over 1%, at three to five machines".
It also explains a p99 of 11 to 18 s for *verdicts*, which four busy parcels cannot, since they have a few verdicts each.

Stall one shard for a second, and a hundred clients have an event waiting. Each goes to its next node about once a second, and each node tries for 3.5 s. So 300 hosts wait.

| what each waiting host sent | how often |
|---|---|
| its request | every 0.4 s, for each key apart |
| pings to the leader, directly and through third nodes | from 100 ms on; about 13 in the first half second |
| appeals to the other holder, each of which is answered | about seven a second, since each repeat of the request began their backoff anew |

On a machine where a packet takes a few hundred microseconds, that is more than a core. The leader misses its heartbeats and is declared down. All hosts then turn to the
next one, which goes the same way. In one run the view changed 38 times in 20 s, and four commits were made. The load's end changes nothing, since the clients' repeats are the load.
The real client doubles its patience after five nodes have failed it, which takes about 7 s without other traffic. That may be why the real stalls ended 9 to 11 s after the load. The simulated client never does so.

Simulated seconds from the end of the pause until all is acknowledged, to the next half second, for two seeds. There are 300 nodes, and 100 clients that write 50 events each to one key.
Its two holders are paused. A frame costs its time at both ends, and as much again for TCP's acknowledgement. The runs end at 12 s.

| a frame, the pause | before | probes spaced | appeals too |
|---|---|---|---|
| 150 µs, 1 s | 1, 1 | 1, 1 | 1, 1 |
| 200 µs, 1 s | never, 1.5 | 1, 1 | 1, 1 |
| 300 µs, 0.35 s | never, never | 1.2, 1.2 | 1.2, 1.2 |
| 300 µs, 1 s | never, never | never, 8 | 1.5, 1.5 |

The real machines spent about 330 µs on each end of a frame, all overheads included: 400 cores carried 88,000 events/s. That is between the first two rows, and they had other work too.
`TestWaitingHostsLetAShardRecover` has 300 µs, with one key or with a key for each client. Before, neither recovered in 60 s, on three seeds. Now they take 0.4 to 0.8 s.

### Larger crowds

That cure gave out at about 200 clients. The next table has 400 hosts, 300 µs, and one seed, with folds at the home. A cell is one key / a key for each client, and "never" is 20 s.

| | 100 clients, 4 s | 200, 2 s | 400, 1 s | 400, 4 s | longest wait with 10% loss |
|---|---|---|---|---|---|
| as above | 2.4 / 0 | not run | never / never | 11 / never | |
| all repeats of a host share a tick, a gap apart | 1.8 / 0 | never / 7.3 | never / never | never / never | 3.6 s |
| a gap also before the probe's second round | 2.1 / 0 | 4.4 / 20 | 13 / never | never / never | 1.3 s |
| **that, and repeats a gap apart to a shard that has served nothing for 2.5 s** | 1.6 / 0 | 2.9 / 3.7 | 3.9 / 2.5 | 4.7 / never | 2.4 s |
| the same with two gaps | 1.6 / 0 | 2.9 / 4.8 | 3.0 / never | 3.7 / 12 | 3.6 s |

The last column is `TestNoWriterOfACrowdedKeyStarves` with 400 writers, which allows 3.2 s.

One seed had flattered the bold row. With three, and after nodes had begun to gather their frames, the times were these. The first row is the commit before `94331f5`, which has no folds at the home.

| | 200 clients, 2 s, one key | a key each | 400 clients, 1 s, one key | a key each |
|---|---|---|---|---|
| probes and appeals spaced | 11, never, never | 0, never, never | never, three times | 1, never, never |
| **`94331f5`** | 1.7, 2.7, 4.3 | 0, 2.1, 2.9 | 6, 11, 13 | 2.1, 2.2, never |
| and long waits go to a new leader at a random moment within the gap; not kept | 1.9, 2.0, 2.9 | 0, 2.0, 2.3 | 3.6, 8.4, never | 2.4, 2.6, never |

The test has the first column too. A case with 400 clients missed its limit of 8 s, and is not in it. **The collapse is pushed back, and not abolished.** Clients that move on each second
still bring a leader one request each. With enough of them it is declared down, although it is only behind. Telling those two apart is the next thing to try.

The price is paid only past 32 nodes, and reaches its bound at 532. At 400, a cut between a host and a leader gets its detour after about 1.6 s, not 0.2, and a lost request is repeated after 0.7 to 1.5 s.
A client with a second URL has gone there long before. A spare stands in for a member behind a cut as quickly as ever, and a missed heartbeat is probed at once.

### What did not show it

- The Kestrel workload with busy keys on 40 and 100 simulated nodes, at 30 and 40 µs a frame, with pauses of up to 1 s and hundreds of takeovers. No wait passed 1.6 s.
- Sixty real processes on four cores, at 7,000 events/s, with one frozen for up to 0.6 s every 0.15 s. The longest wait was 1.8 s. Their packets are too cheap, and there are too few of them.
- 300 seeds of 5 to 11 nodes with up to three paused for up to 6 s. Everything was acknowledged within 0.7 s of the pause's end. With stuttering nodes and no state recovery, it was within 1.5 s.
  So **the aged benchmark's waits of 11 and 19 s remain unexplained,** and so do the 1.2 s of five nodes on a busy host. Five nodes make no crowd.

We read the other timers on an event's path. Those of over a second wait for a failed machine or an old disk, or only choose among ways that work.

## Stalled keys held up others

Nine real nodes on four cores, with three or four frozen so that some shards had no quorum. The times are to the acknowledgement of *other* keys, p99 of one run each.

| sender | before | after | cause |
|---|---|---|---|
| Go, 50 events/s, one stalled event, a frozen node as second URL | 825 ms | 16 ms | It closed its working stream before it dialled the next node. |
| Go, 10,000 events/s, and 1,000 on a stalled key | 4.0 s | 26 ms | One stalled event kept its whole frame in the node's 24 MiB. |
| Go, 100 events/s, and 3,000 on a stalled key | 4.8 s | 23 ms | Repeats filled the window. |
| bodies of 50 events, where nine in ten others have a stalled one | 213 ms | 46 ms | One stalled event kept its whole body. |

Two later runs gave 6 to 29 ms in the Go rows, where a client without a stalled key takes 2 to 9. The bodies' gain is less sure: they took 76 ms against 28 with no stalled key,
and 488 against 249 beside other work. What is left in Go is the 20 ms for which an answer waits for the rest of its frame. No verdict waits for that.

We first meant to answer stalled events with an early `Retry` when memory is short. A merely distant shard could then be refused for ever. So the host copies them out of their batches instead, which changes no answer.
A plain limit on the repeats of each tick was dropped too: after an outage, old events would have trickled in behind new ones, until those timed out.

What remains: a body has one answer, so it waits for its slowest key. New events for stalled keys fill the window from about 3,500 a second in one client. The Node.js library is unchanged.

## The home folds for a crowd

[overdue-turns.md](overdue-turns.md) rejected this, since the monitor would not run where `host` says. It is now allowed while another node's events are waiting too.
So the home folds all the delegations of an iteration in one commit, and waits for no host. `host` names the node that it answers last. Leases remain for a host that is alone,
for events over 64 KiB, for states with pieces or over 1 MiB, and for folds of more than a few milliseconds.

Simulated, with a round trip of 2.5 ms and events at random writers. The cells are p50 / p99 to the acknowledgement in ms, of one seed. A verdict leaves with that answer.

| events/s | writers | before | after | before, 50 µs a frame | after |
|---|---|---|---|---|---|
| 200 | 50 | 8.9 / 14 | 7.6 / 12 | 10 / 17 | 8.6 / 13 |
| 200 | 400 | 8.7 / 14 | 8.1 / 12 | 10 / 16 | 9.4 / 13 |
| 200 | 1,000 | 9.0 / 14 | 8.4 / 11 | 11 / 17 | 9.6 / 13 |
| 1,000 | 50 | 9.9 / 19 | 6.2 / 13 | 12 / 23 | 7.4 / 14 |
| 1,000 | 400 | 13 / 19 | 6.0 / 9.6 | 15 / 26 | 11 / 20 |
| 1,000 | 1,000 | 13 / 19 | 9.8 / 19 | 15 / 23 | 11 / 20 |

The home makes up to 2.6 times the commits, and has up to a third more frames. With 400 writers at 50 µs it took relays, whose polls cost some of the gain.
Thirty real processes on four cores of a busy machine showed nothing certain. The hot key's verdicts went from 6.0 / 16 to 7.1 / 26 with 50 writers, and from 15 / 37 to 6.6 / 29 with 1,000, and other keys' moved as much.

The burst that draws 20,000 monitors to one node was **not improved**. Its keys have one writer at a time, so none of this touches them. On four cores at 6,000 events/s,
other keys' p99 went from 10, 11 and 13 ms before the burst to 41, 31 and 39 in it, where the target is 1.5 times. The burst triples the load on those cores. We did not find where the time goes.

## Wrong guesses

- We blamed the key with many writers. A key for each client stalls just as long.
- We then looked for a timer of 10 s, since the stalls ended about that long after the load. The protocol has several, and none is on the path.
- The first simulated runs had packets that were too cheap, or else overloaded every node. Neither shows the fault.
- Inviting every newcomer to delegate cost a host with a large event one more round trip, and failed `TestDistantHostGetsItsTurnAmongQuickOnes`. Its requests now say that it may need a lease.
- With the home folding, a crowded key often has no lease, so a distant host got a plain grant that was stale on arrival. A key that has a wait queue now gives only leases.
- A host forgot that a key was crowded whenever it happened to come alone. Remembering took the p50 of 400 writers from 9.6 ms to 6.0.
