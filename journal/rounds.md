# Rounds

## The problem

At full speed an event cost the nodes 22 µs, where a prototype with one log for each set of keepers cost 9. The question was how much of that difference lies in the number of logs, and how much in the way that an entry is handled.

These are µs an event by `perf`, for `a8956491` with five nodes on eight cores of a shared machine (`bench/onemachine --short --processes 50`). A sample counts for the package nearest its leaf.

| package | full speed | with 20 shards and one lane | 250 events/s a node |
|---|---|---|---|
| `replication` | 1.96 | 0.75 | 48 |
| `shard` | 2.39 | 1.34 | 83 |
| `core` | 0.82 | 0.39 | 27 |
| `replica` | 2.02 | 2.08 | 10 |
| `store` | 2.14 | 3.40 | 19 |
| `host` | 2.37 | 1.98 | 24 |
| `poll`, `os`, runtime | 3.5 | 4.2 | 324 |
| all | 22.2 | 21.5 | 733 |

With 20 shards a home has four logs, so the second column is what few logs give by themselves: 2.7 µs in the first three rows. `store` is dearer there only because a log had at most 32 entries prefetched.
Two runs each with 1,024, 256 and 64 shards took 24.3 and 22.3 µs, 21.3 and 19.7, and 20.7 and 21.6.

## The options

**A. One log for each set of keepers.** Cursors, `LastVerdict`, ballots, epochs, copies and resets would all name that log. A move needs a barrier in two logs, and the upgrade stops all nodes.
Shards stay the unit of moving data, so their tables, indexes, timers and catalogs stay too, and so do the cache misses on those. A saves only what the logs themselves cost.

**B. Each shard keeps its log, and the round is the unit of work.** A round has all that one iteration has for one peer. It is one message, one record in the write-ahead log, and one answer.

These are estimates for the log's own work, on all three keepers and without applying:

| µs an event | today (measured) | A | B |
|---|---|---|---|
| full speed | 2.7 | 0.3 | 0.8 |
| 250 events/s a node, without ticks | 20 | 5 | 7 |
| 40 holders among 1,000 machines at 250/s each | 2.7 | 0.3 | 0.6 |

At 250/s a home has eight commits in a beat, so even four logs have only two in an entry. Forty holders have 200 each in a beat, for 25 shards, so B's parts have eight entries.
How many peers a home sends to depends on the placement, and is the same for both.

So A is ahead by about 0.5 µs of the 10 that are the goal. B leaves every promise where it is proved today, and needs no new message. **B is chosen.**

**Applying at the home before the quorum** would save the tail (0.15 µs) and one more search for the row (0.15 µs). It needs a copy of the bytes that it replaces, and every read, deadline, copy and checkpoint would have to know of it. It is not built.

## The design

1. A log's entries lie in one buffer, in the form in which they are sent, logged and paged. So each of those is one copy for all of a shard's new entries.
2. A leader builds its rounds in place. A follower takes a round in one loop, logs the parts that it took as one record, and prepares the answer then. A sync only sends what is prepared.
3. Committed entries are applied in batches that span shards. Each is decoded once, and its rows are fetched together.

The invariant is that **a round means exactly its parts, in order, and a part is answered only once the record that has it is synced.**

## The interface

The log knows an entry only as bytes. A home gives it one with `Group.Propose(entry)`, which copies it, and reads those that are not applied with `Group.Entry(index)`. An entry's index is `Group.End()` after the call.
The log calls `Machine.Apply` for each committed entry in order, and then `Machine.Progressed` once for each leader that has advanced. A home answers its hosts there.
A `Write` has the bytes that end the stored value, so a keeper splices them in unchanged.
