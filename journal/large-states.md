# Moving large states

**Problem.** A commit carries only new bytes, yet two keys with states of 22 MiB could stall for minutes, at 1 to 2 GB a
node, while nodes were declared down. One such key alone was fine. Giving members more time for each megabyte had
[not helped](monitor-state.md#what-a-cluster-does-with-such-a-state).

All runs are of four nodes on three shared cores of a busy AMD EPYC virtual machine, unless they say otherwise. Each key
gets events of 64 KB under `x.v > t.v`, and a probe posts a new small key every 20 ms.

## Why whole states moved

We logged every message over 2 MiB with its sender. In 45 s with no fault, and both keys sent to one node:

| message | count | MB |
|---|---|---|
| grants | 215 | 4,247 |
| tails sent again | 84 | 2,630 |
| starts of epochs | 34 | 1,151 |
| fetches, copies and commits to new holders | 28 | 616 |

We had blamed the tails, but the grants came first.

1. **The host pushed each key out for the other.** Idle monitors had 8 MiB, and only the newest could pass that. So
   nearly every commit began with a whole grant, and about seven copies of it on the loop.
2. Turns of 100 ms and more made a member late, and **its tail was resent with whole states**, even to a witness or a
   backup that had them. A timer did that every 0.2 to 1 s, whether or not the last copy had left.
3. Three copies overflowed the peer's queue, which closed the connection. **Heartbeats waited behind the rest**, and a node was declared down.
4. That began an epoch, whose start was whole for all three members. A new holder then got the whole state with **every commit**, and step 2 came round again.

## What was built

| change | what it ends |
|---|---|
| States from 512 KiB on have 256 MiB of their own at a host, for 30 s | step 1 |
| A tail has whole states only for a holder that may lack them, and then once for each key and epoch | steps 2 and 4 |
| One bulk message at a time to a node, and no repeat until 0.5 s and 40 ms a MiB after it has left | steps 2 and 3 |
| A member that was sent bulk has 5 s more before it counts as stalled | step 4 |
| While bulk is in the way, control frames also go over a second connection | step 3 |
| Bulk is encoded in its frame and read into a buffer of its size, and the host and the journal copy it less | slow turns |

No message is new. Both releases only read a connection that was dialled under another name, so the second one works with them.

One of these changes at first built a new holder's message in the buffer that still held the witness's. The witness dropped
the garbled entry, so a commit to an existing monitor waited for the resend: 210 to 440 ms in the simulator, for as long as the copy lasted.
No test had timed commits during a copy, and reading the code found it. The entry now has a buffer of its own.

Weighed on paper and not built:

| option | why not |
|---|---|
| the transport drops a frame that it already holds | the sender has by then copied the state three times, and frames mix messages |
| bulk on the second connection, and all else on the first | a shard's messages must stay in order: small commits would overtake a copy, which is then refused for ever |
| a start without whole states for a backup that probably has them | if it has not, a commit is acknowledged with one copy |

## Figures

| case | before | after |
|---|---|---|
| 10,000 events for each of two keys, five runs | 2,452 to 4,915 a key when stopped at 45 s | all, in 11.2 to 14.1 s |
| the largest node's peak | 528 to 854 MB | 327 to 360 MB |
| the probe's p99 | 237 to 1,414 ms | 35 to 59 ms |
| nodes that changed state | 0, 0, 0, 11 and 25 times | never |

With hops through all nodes and then a kill, the slowest step took 1.5 s, and the peak was 389 MB. On one core, that was 3.4 s
for the last 1,900 events of each key, and 434 MB. Only the killed node was declared down.

Through a proxy that held each connection to 100 Mbit/s, with states of 12 MiB, a build without the last two changes gave up
in four of six steps, and nodes changed state 55 times. With them every step ended, the failover in 5.8 s, and only the killed node went down. One run each.

With six keys, hosts first unload monitors and keep their bytes. That took the grants from 57 to 118 a run down to 18 to 20. It did not clearly shorten the runs.

## A neighbour in Pebble

A node of the second release stopped for seconds after a failover. Its profile showed each shard's copy reading one block
of Pebble, which held a large state behind other shards' small entries. A block now ends before an entry that would
overflow it. In a test, 96 scans had read 98 blocks, and now read at most 10. That is not the whole cure, as a later fault showed.

Directories of the third release with states of 11 to 25 MB were opened, and one listing of the verdicts stopped the cluster for over two minutes.
A goroutine dump showed the loop decompressing a block for a seek. Each checkpoint's file has only some shards, and a seek for any other reads the next block.

| option | finding |
|---|---|
| A block cache that holds such blocks | Weighed on paper. It would fill with small blocks on every node, and a few more large states would pass it again. |
| Large values in a key range of their own | Weighed on paper. Earlier releases could not read the store. |
| Label each block with its lowest and highest table | Tried. A block of under 82 bytes does not end before a large value, so its range covered all tables between: 100 scans still read 300 blocks. |
| Label each block with a list of its tables, and rewrite old files with large blocks at the start | Chosen (`store/blocks.go`). The same scans read at most 25 blocks. |

In one run each on a busy machine, the slowest listing after such an upgrade fell from 68.9 s to 0.1 s, and a node's peak memory from 708 to 485 MB.

## Still a miss

- Other keys share the connection, so they wait while a state crosses it: up to 1.7 s at 100 Mbit/s.
- Six such keys on four nodes and two cores pass the store's 96 MiB for large values. After a kill, 420 more events
  of each took 14 to 35 s in five runs, and in a sixth the senders gave up after 15 s, twice. A node peaked at 1.4 GB, and turns took over a second.
  The profile shows copies scanning Pebble. That was before blocks had labels, and we have not measured it again.
- With half the nodes on either earlier release, two keys of 28 MiB made no progress for 30 s after a kill.
  With the second release and without these changes, they stalled too.
