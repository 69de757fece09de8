# Large keys

**Problem.** The contract promises no `limit` for 10,000 events of 64 KiB from 1,000 sources. That is 640 MiB, and a state must fit a frame.
The third release [condensed values](monitor-state.md#values-that-must-be-seen-whole) past 22 MiB, and so broke the promise for `in` on long lists,
for texts with a long common start, and for long names. With eight such keys, a failover also stalled small keys for half a minute.

## Options

| option | finding |
|---|---|
| Condense, and move states with more care | Built in the third release, and described [below](#moving-whole-states). It is the first column of the figures. |
| Send a larger state in several frames | On paper: every hop, and every commit to a new holder, would move up to 640 MiB. |
| Leave values at the node where they arrived | On paper: one machine's failure would lose acknowledged events. |
| Send the search to the values | On paper: monitors would run at their homes, whose loops serve other keys. |
| **Immutable pieces, stored as entries of the monitor's shard** | Chosen. |

Values apart from the state had been turned down as a second kind of replicated data. They are not one if a piece is an entry in the table of monitors,
with its hash for a version. The log, the copy and the repair then carry it as they are. Pieces go into the log before the state that names them.
A number can be used again after a refused commit or a lost state, so a monitor takes a piece only if the hash is the one in its state.

A fold has no I/O. One that lacks a piece is abandoned, and begun again after a fetch. Each fetch doubles what the host has, so a test holds a search of
10,000 values to at most ten fetches. Lists of 256 bytes or more get a table of their members' hashes, since CEL would convert each list whole.

Pieces let one event decide more verdicts than a frame holds, so those go in portions. What is left undone follows from the state, so
any node that folds the event again goes on with it.

## Figures

Real processes on 22 shared cores of an AMD EPYC virtual machine with a load average of 30 to 60, so the times are rough. A probe posts a new small key
every 20 ms.

```sh
go test ./internal/e2e -run AgreesWithCheckOnLargeKeys -v -large-events 10000
go test ./internal/e2e -run TestLargeKeys -v -large-keys 8
```

The first sends one key 10,000 events of about 60 kB, on five nodes, and changes its host halfway. Of the 1,000 triggers, half should be satisfied and half violated.
In the unready cases the first event comes last. Each case ran once.

| case | third: triggers decided | time | largest node | pieces: decided | time | largest node | probe's p99 |
|---|---|---|---|---|---|---|---|
| `in` on lists | 101 | 170 s | 299 MiB | 1,000 | 25 s | 974 MiB | 20 ms |
| the same, unready | 78 | 27 s | 520 MiB | 1,000 | 22 s | 874 MiB | 25 ms |
| `>` with a common start | 64 | 44 s | 274 MiB | 1,000 | 19 s | 765 MiB | 31 ms |
| the same, unready | 19 | 13 s | 540 MiB | 1,000 | 22 s | 816 MiB | 33 ms |
| 1,000 names of 31 kB | 98 | 11 s | 257 MiB | 1,000 | 9 s | 116 MiB | 36 ms |
| the same, unready | 0 | 9 s | 227 MiB | 1,000 | 9 s | 144 MiB | 40 ms |

With pieces, every verdict's id, outcome and reason equalled that of `rove check`, which took 0.8 to 4.1 s.

The second grows eight keys to 34 MB each on four nodes. At 26 and at 30 MB it kills a holder of the first key, and starts it again with an empty disk.

| | third release, one run | pieces, three runs |
|---|---|---|
| 80 more events of each key, after each kill | 9.2 and 30 s | 1.4 to 2.1 s |
| until all was copied again | 9.6 and 88 s | 3.0 to 5.5 s |
| the probe's p99 | 1,644 ms | 59 to 119 ms |
| its slowest | 31.6 s | 185 to 209 ms |
| nodes seen down | all four | the two that were killed |
| largest node | 1,400 MiB | 544 to 554 MiB |
| `limit` | yes | none |

In one-off runs, a key of 540 MB came whole through the kill of both holders and the loss of one's disk. One event decided 10,000 triggers whose source had a name of 31 kB,
in 7.3 s. A rolling upgrade from the third release, with a condensed state of over 22 MiB, gave no inconclusive verdict.

## What failed on the way

The first of these was seen in a run. The others were found by reading the code, and each now has a test.

| fault | cure |
|---|---|
| A host that was also the home fetched hundreds of megabytes in one turn, and was declared down. | A late turn ends, and the fetch goes on in the next. |
| A compaction after a portion forgot that the search had been stopped, and its verdicts were committed. | Only loading a state clears that. |
| Equal pieces share a version. A repair took one for the other, ended early, and lost the state. | It compares keys too. |
| A host's pieces had no bound, and a resident monitor kept them for ten minutes. | 512 MiB, besides the two largest keys. A flat bound would have two such keys push each other out for every commit. |
| A lookup or an expiry read all of a key's verdicts at once, and the lookup's answer could pass a frame. | Both go in portions. A lookup lists at most 64 MiB. |
| `rove check` kept every ended key with pieces in memory. | They go to its temporary file. |

## Long round trips

On 20 real machines, a post to a key of 43 MB got 503 for 43.9 s, and one shard of 1,024 was not fully copied 27 s after a partition.
Both came back on one machine, with no fault but a round trip of 50 ms.

- A host fetched 512 KiB a round trip, and stopped when it told the sender to try again. A sender that chose another node each time never got through.
- A copy moved 64 KiB for each round trip and sync, and one key can make a shard a thousand times the others.

| option | finding |
|---|---|
| Tell senders to stay on one node | It works, but the contract lets them go anywhere. |
| Only fetch faster | On paper: a larger key or a longer round trip brings the fault back. |
| **Go on with copies of the events**, as slow folds do | Chosen. A repeat needs the state and any long names, but no values. Two fetches at a host may do so, as two shelves may pass its bound. One ends if nothing has come for 3.5 s, or if another host has committed its events. |
| Always have four questions in flight | On paper: small keys would wait four times as long on a slow link, and 16 fetches would fill a peer's queue. |
| **Up to four, for one fetch at a host, while answers take under 100 ms** | Chosen. |
| Overlap a copy's stretches | On paper: a member takes one only at its cursor and at the log index where it was read, so the home would need a second cursor and a way back. |
| **Double a stretch of pieces up to 512 KiB, while answers take under 100 ms** | Chosen. The budget is the same, and so are all other stretches. |

Twelve real processes had a proxy that delayed their peers' traffic. Each retry went to a new node, and then a holder was killed. Each case ran once, on a busy machine.

| round trip | the post, before | after | the copy, before | after |
|---|---|---|---|---|
| 50 ms | 503 at all eight nodes, in 31.7 s | 200 at the third, in 8.5 s | 22.5 s | 7.0 s |
| 150 ms | not run | 200 at the fifth, in 16.8 s | not run | 58.1 s |

The limit of 100 ms does not tell a long link from a full one. So at 150 ms the post is sure to end, but neither transfer is faster.

## What it costs

- A node that searches a whole key holds it in memory. Keys beyond a host's room are fetched again for each such search.
- A new holder has a key's state before it has the older pieces. If the other holder's disk goes then, the monitor was marked only when it needed one that was missing. It is now [marked at once](lost-pieces.md).
- A monitor that had lost its state read all its earlier verdicts for each commit that had new ones. They are now [read once](bugs/reborn-key-freezes-home.md).

## Moving whole states

This came before pieces, and still serves dense clocks and the states of earlier releases. A commit carries only new bytes, yet two keys with states of 22 MiB could stall for minutes, at 1 to 2 GB a
node, while nodes were declared down. One such key alone was fine. Giving members more time for each megabyte had
[not helped](monitor-state.md#what-a-cluster-does-with-such-a-state).

All runs are of four nodes on three shared cores of a busy AMD EPYC virtual machine, unless they say otherwise. Each key
gets events of 64 KB under `x.v > t.v`, and a probe posts a new small key every 20 ms.

### Why whole states moved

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

### What was built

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

### Figures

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

### A neighbour in Pebble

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

### Still a miss

These need states that the third release wrote, or an upgrade that is not finished.

- Other keys share the connection, so they wait while a state crosses it: up to 1.7 s at 100 Mbit/s.
- Six such keys on four nodes and two cores pass the store's 96 MiB for large values. After a kill, 420 more events
  of each took 14 to 35 s in five runs, and in a sixth the senders gave up after 15 s, twice. A node peaked at 1.4 GB, and turns took over a second.
  The profile shows copies scanning Pebble. That was before blocks had labels, and we have not measured it again.
- With half the nodes on either earlier release, two keys of 28 MiB made no progress for 30 s after a kill.
  With the second release and without these changes, they stalled too.
