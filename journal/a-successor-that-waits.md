# A successor applies nothing until its copy comes

It adds to [a-backlog-that-costs-nothing](a-backlog-that-costs-nothing.md), and supersedes the "few successors at a time" of [one-budget-for-the-background](one-budget-for-the-background.md).

## The problem

Five nodes on three cores had 2 million monitors, and one was killed at 80% of their capacity. The first 7 s went well. In the second in which the successors were named, the median verdict went from 19 ms to 231, and the cluster never caught up.
Copies had hardly begun by then.

A spare that was promoted first applied its whole kept log to its empty tables, on the node's loop, and then every further entry. The copy later replaced those tables.
Only [a disk with no room for the copy](bugs/log-is-kept-for-a-copy-with-no-room.md) needs them. The limit of 64 successors for a home, which was to bound that cost, bounds nothing among 256 shards.

**The burst grows with the grace,** which is up to 3 minutes for a large node and 5 for a restart. We built both versions with a grace of a minute, and killed a node at 28,000 events/s. This is one run of each, on a busy machine.

| when the successors are named | `12a2a419` | now |
|---|---|---|
| events acknowledged in the next two seconds | 848 | 55,145 |
| slowest verdict in the next five, s | 4.0 | 0.4 |
| elections | 718 | 109 |
| largest node of the run, MiB | 264 | 224 |

The new build was 1.5 s late 13 s afterwards, with half of its cores unused, and we did not find out whether other programs had them.
The old run also shows how a node passed its `--memory` of 256 MiB in a repair. A node that was offered about twice what its two cores carried through a repair now stayed at 224 MiB.

## The design

**Invariant: a new keeper's tables are empty while its log has all that they would have.** They get the log just before it is trimmed, or a huge key is copied into them (`Replica.wake`). In an ordinary repair neither happens, so a successor costs what a spare does.

Nothing is stored for that. After a restart, tables that are not whole and have no monitor count as empty.

| option | why not |
|---|---|
| Name 16 successors at a time, and not 64. | Each then applies a longer log, so the work becomes a debt. Weighed on paper. |
| Apply the log in steps. | It spreads work that is thrown away. |
| Apply it only if the disk is full at the promotion. | A replay could not decide that again, and a disk may fill later. |

## Where an event's time goes

These are shares of the nodes' CPU from `perf`, and the whole in units of the hosts' folding, which is the same for each event. The machine was busy, so only they count. Each is of 8 to 10 s of one run.

| % | calm | before: a kill, 10 and 25 s on | now: 10, 25 and 50 s on |
|---|---|---|---|
| lookups of cold rows | 13 | 14, 11 | 15, 12, 12 |
| merges | 10 | 8, 10 | 6, 12, 9 |
| checkpoints and the cache | 13 | 14, 10 | 12, 12, 11 |
| copies | 0 | 3, 2 | 2, 3, 5 |
| HTTP | 6 | 7, 12 | 7, 6, 6 |
| the collector | 1 | 2, 5 | 3, 2, 2 |
| **all, in folds** | 16.3 | 17.9, 26.3 | 18.3, 16.8, 17.3 |

The old run was 5 s behind by its second profile, and the new one 0.3 s. Under a closed loop, the first 10 s without a copy cost 16.6 folds, a repair at full speed 23, and the merges after it 27. So a missing copy is cheap, and making it is not.

## What we did not build

- **A shorter grace.** It would use the first seconds' slack, which in this test is unusually large, since the large merges have not begun. It would also copy whole nodes for a stall of a few seconds.
- **Fewer merges.** By the policy's factors, a monitor's row is merged under three times at this size, and a verdict's twice. Half of a merge is reading and ordering rows, a fifth the kernel's writing, and a seventh S2. Copying whole blocks of verdicts would save under 3% of the CPU, by that profile.
- **A quicker dictionary.** A third of S2's better mode is clearing 576 KiB of tables for each block of 4 KiB. The library has no way round that.
- **Cheaper lookups.** Two fifths of one are the kernel's read from the page cache, and most of the rest is misses of the processor's cache in filters and indexes.

## Connections in a backlog

At twice the capacity, HTTP took 17 to 19% of the CPU in place of 6. About 6 points were new connections, each of which got a goroutine and two buffers in `net/http`, only to be handed to the express lane. While posts wait, the lane now takes plain connections from the listener.
Refusals are another 5 points, and the collector 3.

## A flood of deadlines

One home fired all its due deadlines before the next began, so the last had its earliest ones wait for the whole flood. Homes now go in the order of how far each has come. That can gain at most the time over which the deadlines are spread.

A deadline takes 36 to 50 µs over all nodes, of which the store has nearly half. Its one subscriber takes 2.5 µs on one goroutine, which caps a flood at about 400,000 a second.

## Results

All runs had 32 quiet cores and one disk, and every verdict was right. What is called `75b14459` here is that commit before its last rebase, which brought some small changes to other parts. Each cluster had three cores for its five nodes. Its victim got no events.

| at 80% of the capacity | capacity, events/s | slowest verdict, s |
|---|---|---|
| `12a2a419`, for 45 s, with one core for the load and two other benchmarks beside it | 61,000 | kill: 1.4, 0.7, 3.3; pause: 0.8, 1.5, 2.3 |
| `92521ebb`, the same, alternating with that | 70,000 | kill: 7.5, 2.0, 2.2; pause: 7.5, 1.7, 0.6 |
| `75b14459`, for 180, 60 and 60 s, with two cores for the load and no other benchmark | 55,000 | kill: 0.42, 0.50, 0.36; pause: 0.72, 0.56, 0.31; cut: 0.59, 0.51, 0.30 |

**The last row meets the aim, and the second does not.** The first two rows' capacities were measured with no other benchmark running, so their loads were probably over 80% of what was left, and the second's was a seventh higher. They show no gain.
The last row ran on another virtual machine, with one measurement of the capacity for all nine runs, and the old build did not run beside it. So we have not shown how much of it is this change's. Its copies were restored within 20 to 30 s, and no node passed 230 MiB.

These ran side by side on one machine, old and new alternately.

| | `12a2a419` | `75b14459` | aim |
|---|---|---|---|
| longest wait at 33,000 events/s after a kill, ms | 114, 109, 101 | 118, 105, 122 | 150 |
| after [a pause](bugs/a-paused-voter-held-answers-up.md) | 219, 207, 219 | 112, 111, 102 | 150 |
| after a cut | 197, 141, 167 | 151, 112, 131 | 150: missed once |
| small posts at twice the capacity, thousand events/s carried | 48, 60, 53 | 52, 61, 53 | |
| that in % of the mean capacity before and after | 94, 102, 84 | 78, 89, 75 | 90: missed |
| a million deadlines on 16 cores, s late | 4.7, 3.7, 4.3 | 4.0, 3.6, 3.8 | 3: missed |
| a second million, in the new build with twice the window | 4.2, 3.9, 3.8 | 3.0, 3.6, 3.4 | |
| other keys' p99 beside that, ms | 54, 59, 56 | 87, 1,050, 105 | 100 |

**The lane's new connections show no gain.** The capacity rose and the rate in a backlog did not, so the costs of refusals and connections now weigh more. They are the next bottleneck there.
The flood of deadlines is bound by its window of 512 for a node, which leaves 6 of 16 cores idle. Twice that gains a tenth and breaks the bound on other keys, so it stays. A deadline must become cheaper, and its four rows on each of three disks are where to begin.

Sixty processes on three busy cores lost a zone with a slowest verdict of 0.27 s, and of 0.17 s when the cut spread. That is one run of each.

## An hour

`bench/soak --live 2000000 --rate 4000 --churn 7m --node-arg=--retain=5m fill soak` ran on two cores of a busy machine, with its disks in memory, once for each build. Seven nodes were replaced.

| minutes with no replacement | `12a2a419`: µs an event | largest node, MiB | `92521ebb`: µs | MiB |
|---|---|---|---|---|
| 1 to 6 | 290 to 344 | 180 to 182 | 305 to 332 | 165 to 169 |
| 9 to 14 | 307 to 349 | 186 to 189 | 321 to 346 | 172 to 178 |
| the last 14 | 348 to 405 | 178 to 188 | 290 to 428, with a median of 364 | 165 to 172 |

Heap profiles showed nothing that grows. The CPU that was added is the erasures' and the sweeps'. With so short a retention an erasure rewrites all tables every few minutes, and those grew from 1.4 to 2.5 GB, since the sleepers keep every event and verdict.
Each replacement still made deadlines 6 s late, as [a node's restart](../docs/internals/deadlines.md#watermarks) does by design.

The old stalls of 43 to 90 s came in builds that did not yet apply a promoted spare's log, so this does not explain them.
