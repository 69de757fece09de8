# Twice the capacity

It adds to [overload](overload.md), [a-backlog-that-costs-nothing](a-backlog-that-costs-nothing.md) and [drop-filters-in-the-shards](drop-filters-in-the-shards.md).
The aim is that a cluster which is offered twice its capacity carries 90% of it by every interface. **Only HTTP reached that.**

**Method.** Three nodes shared one core, and the load had another. The machine had a load average of 60 to 90, so the figures are events for a CPU-second of the nodes, from single runs.
Through the library, four programs emitted jobs of five small events, which take one commit together. That is a hard case for drops, since a key costs only 25 µs. Streams and posts carried Kestrel's parcels.
The capacity falls as merges begin: 220,000 in the first 10 s, 180,000 after a minute and 160,000 over 150 s. So the last figures compare with a closed loop on another cluster of the same age.

## Libraries: where the time went

These are percentages of one node's CPU, from 9 s of profile each, or 99 s in the last two columns. The nodes computed throughout.

| | at the capacity | `fc936300`, 30 s into the overload | 50 s | a closed loop, 50 to 150 s | now, 50 to 150 s |
|---|---|---|---|---|---|
| carried, thousands for a CPU-second | 222 | 46 | 27 | 160 | 115 |
| rewriting the filter's parts | 0 | 23 | 20 | 0 | 2 |
| passing reports on, and a home's list of new keys | 0 | 4 | 8 | 0 | 2 |
| walks, and asking the filter at each commit | 0 | 2 | 3 | 0 | 5 |
| the collector | 0 | 13 | 19 | 2 | 4 |
| checkpoints and merges | 15 | 16 | 12 | 28 | 23 |
| hosts, homes and the WAL, for events and notices | 65 | 27 | 19 | 54 | 47 |
| ingest and the rest | 20 | 15 | 17 | 17 | 17 |

There were two causes, and the second grew with time.

1. **Notices.** They had a room of their own, and refilled it as it was freed. So about one came for each two events, and a job's notices cost more than its events, since they leave a marked monitor and a verdict.
2. **Each report rewrote the whole filter.** A quarter of a second's keys touch all 4,096 parts, and each part was read, merged and written on every copy. A home's list of new keys was copied whole too.

A backlog by itself costs nothing here. Closed loops of 20,000 and 500,000 events took turns on one cluster, and carried 76 and 77% of the first capacity against 76 and 78%.

## What was built

**Once notices have filled their room, an overflow gets no more until the ring is free up to its last filtered drop.** The first `DropBytes` of each overflow are named as before, and so are events that are too large.

**A report is stored loose,** as one record that is written with no read. A later report gathers the loose ones into the parts once they are a quarter of what that rewrites, or 256. This begins with format 7.
The record's name is a digest of its keys, so a repeat changes nothing, and the gathering entry can name exactly what it has. An index of the log would not do after a restore.

| build | % of the first 10 s' capacity, 20 to 50 s in | in the 10 s after the load fell to half of that |
|---|---|---|
| `fc936300` | 21, 17, 12 | 70,000 drops a second, and 36,000 after 30 s |
| loose reports alone, which still read before they wrote | 22, 15, 12 | 60,000 |
| fewer notices alone, with a starved load | 56, 43, 40 | 7,000 |
| both, still reading first | 43, 31, 31 | 10,000, and then none |
| with no read, and default buffers from here on | 49, 50, 51 | |
| parts searched from where a key should be, walks that read 2,048 names and rest longer, and 3 ms in place of 1 for each parcel | 51, 56, 55, and 57 after 80 s | |

A closed loop has about 80% by that measure. The last row's changes were not measured apart. A looser limit and a plain merge of lists came after it, and their gain was within the noise.

**The first form of loose reports gained nothing.** It looked each record up before it wrote it, and a lookup of an absent row in that table reads a block of several files. That took up to 33% of the CPU.

**Options that were not built.**

- **The drainer turns notices into filters.** No library would change. But only that drainer would know the keys, so after a change of drainers every event that resumes a key is unsure for the life of the process.
- **The node does so.** The client would take the notice for stored, and a later generation of the key would skip the dropped event.
- **Notices wait until the overload is over.** Other senders' events on those keys would pass with no mark for as long.

**Costs.** A filter takes up to a quarter more room. A later report waits up to 0.8 s for its turn with 256 shards, where it waited 0.26.
In a lasting overflow an idle key's mark comes nearer to the promised minute. The keys that would have had a notice in that time are in the filter, so one whose every event was dropped is marked only at its next event or lookup. Far fewer keys are dropped.

**What is left.** Over 150 s the cluster carried 72% of a closed loop's events. A dropped key now costs about 7 µs, and by `perf` no part of that has over 4% of the CPU: the cache misses of asking the filter twice for each commit,
gathering, the parts' bytes in checkpoints and merges, the entries of reports, and walks. Keys with dearer events should lose less. Many clients should lose more at first, since each sends its own `DropBytes` of notices. Neither was measured.
In that run some drops went on for 25 s after the load had fallen to half the capacity. We think that is because two of its four clients shared a node, and nodes get equal shares.
With one client for each node, a run of 90 s carried 71%, and its last drop came 1 s after the load fell. No run lasted five minutes.

On real nodes that were killed in turn during an overflow, all 1,839 sampled keys with a drop were marked, and none of 1,794 others. One of the two clusters was mixed with `13add524`, and went back to it.

## Posts

With 64 posts of 512 KiB open for each node, each was refused about five times, since it waited only 0.4 s for room and 0.8 s for the quota. A refusal reads the whole body and searches it for answers.
That took 14% of the CPU, and the rest had smaller batches.

**A large post now stays in line for up to 3.2 s, as a small one does, while the line moves.** If it stands still, the post is refused as soon as before. Deadlines wait for it meanwhile.
Its last bytes may be held at the sender by that wait, so the added wait is taken off their arrival. A body of no stated length gets no longer wait for room, since its events may be younger than its head.

| | refusals for 10,000 events | % of the capacity for a CPU-second |
|---|---|---|
| before | 56 | 65 |
| now | 7 | 95 |

The cost is that a sender learns up to 2 s later that it might try another node.

## Streams

Nothing was changed, and two runs carried 87 and 83%. No event was retried. Hops rose from 0.33 an event to 0.40, and refolds from 0.018 to 0.040. Our guess is that the load's 64 streams for each node drift apart.

## Side by side

Five nodes shared four cores of a machine with 32, and ten Go clients had the others. A closed loop of 60 s gave each build's capacity, and a new cluster was then offered twice that for as long. The builds took turns, and the first three of the six runs were noisy.

| by library | `fc936300` | `c40734be` |
|---|---|---|
| % of the capacity that it carried | 41, 47, 32 | 52, 62, 66 |
| the last drop after the load fell to half the capacity, s | 26, 6, 26 | 6, 4, 4 |

So the goal of 90% is missed, and ten clients do lose more than three did. Every sampled key with a drop was marked, and no other. Streams and posts were not timed in this way.
