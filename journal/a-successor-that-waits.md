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
