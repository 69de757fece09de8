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

With 20 shards a home has four logs, so the second column is what few logs give by themselves: 2.7 µs in the first three rows. `store` is dearer there, probably because a log had at most 32 entries prefetched.

## The options

**A. One log for each set of keepers.** Cursors, `LastVerdict`, ballots, epochs, copies and resets would all name that log. A move needs a barrier in two logs, and the upgrade stops all nodes.
Shards stay the unit of moving data, so their tables, indexes, timers and catalogs stay too, and so do the cache misses on those. A saves only what the logs themselves cost.

**B. Each shard keeps its log, and the round is the unit of work.** A round has all that one iteration has for one peer. It is one message, one record in the write-ahead log, and one answer.

A was not built. `bench/logs` with 20 shards stands for it, since each home then has one log for each set of keepers. These are µs a commit for the logs' own work on three keepers, without applying:

| | before | A | B with 1,024 shards | B with 256 |
|---|---|---|---|---|
| full speed (measured; three runs on a quiet machine) | 1.64, 1.84, 2.27 | 0.19, 0.22, 0.27 | 1.05, 1.13, 1.33 | 0.54, 0.58, 0.77 |
| 250 events/s a node on the beat, with 256 shards and ticks (one profile each) | 14 of 349 | 7 (a guess) | | 11 of 319 |
| 40 holders among 1,000 machines at 250/s each (estimated) | 1.0 | 0.2 | 0.5 | 0.3 |

At 250/s a home has ten commits in a beat, so even four logs have only two or three in an entry. Forty holders have 250 each in a beat, and with 256 shards only six logs each.
How many peers a home sends to depends on the placement, and is the same for both.

So with 256 shards A is ahead by 0.4 µs at full speed, or 2% of an event. B leaves every promise where it was proved, has no new message, and keeps the rolling upgrade. **B was chosen.**

## The design

1. A log's entries lie in one buffer, in the form in which they are sent, logged and paged (`replication/entries.go`).
2. A leader builds its rounds in place. A follower takes a round in one loop, logs the parts that it took as one record, and prepares the answer then. A sync only sends what is prepared (`post.go`, `receive.go`).
3. The record is of format 6. Until that is active, each part is logged by itself as before.

The invariant is that **a round means exactly its parts, in order, and a part is answered only once the record that has it is synced.**

The log knows an entry only as bytes. A home gives it one with `Group.Propose`, which copies it, and reads those that are not applied with `Group.Entry`.
The log calls `Machine.Apply` for each committed entry in order, and then `Machine.Progressed` once for each leader that has advanced. A home answers its hosts there.
Failover, deadlines, expiry, the catalog, leases and fairness did not have to be ported, since none of them can tell a round from its parts.

## What it gained

`5d48884c` and `23638f98` ran in turn on a quiet machine with 32 cores, as `bench/onemachine --short --duration 4s --processes 50 stream-full`. They differ by the design above and the first change below.
The new build's third runs on 32 cores lost CPU to the machine's host.

| | before: nodes' µs | after | before: thousand events/s | after |
|---|---|---|---|---|
| 8 cores, 1,024 shards | 24.9, 24.5, 26.2 | 22.9, 23.9, 19.5 | 269, 256, 246 | 268, 255, 316 |
| 32 cores, 1,024 shards | 32.6, 32.2, 32.1 | 28.9, 28.1, 29.8 | 643, 653, 657 | 705, 716, 657 |
| 32 cores, 256 shards | 29.1, 29.6, 28.7 | 26.0, 26.3, 27.2 | 713, 684, 728 | 789, 765, 655 |
| the same, with four times the window | 31.4, 32.3, 31.5 | 28.3, 27.6, 28.6 | 672, 617, 668 | 750, 753, 685 |

That is a tenth, where the goal was 2.5 times. Each change's own gain is from a shared machine: the least of three runs of `bench/logs` with 1,024 shards, or one pair of profiles.

| change | gain, µs an event |
|---|---|
| One buffer for a log | None by itself: 1.81 to 1.79. With 20 shards, 0.43 to 0.29. |
| Rounds | 1.79 to 1.14. |
| Structs are filled in place, and the passes that prefetch read only an entry's key | Applying fell from 3.55 to 3.21. On the quiet machine, with the two above, from 3.32 to 2.72. |
| The young rows of all indexes share 4 MiB, where each had 2 KiB | About 1.1, among 80,000 live parcels with 256 shards. None is expected for monitors that live much longer. |
| A checkpoint sorts its rows as numbers first | About 0.1 more there. Both together took sorting from 0.51 to 0.15. |

**Copies of structs were 6% of a node.** Go builds a struct of over four words apart, and then copies it with wide loads. Such a load can't take its bytes from several narrow stores, so it waits until all earlier stores have reached the cache, misses included.
`codec.Reader` had five words, and now has an offset of 32 bits. We saw only later that a hot file can pass 4 GiB, so that takes a new reader for each row. No test has so large a file. In a profile these show as samples just after a `MOVUPS` from the stack.

## What was wrong, or not kept

- **We expected B to cost 0.8 µs with 1,024 shards, and it costs 1.1.** A part then has little more than one entry, so the cost for each part is not shared. Fewer shards gain as much as rounds did.
- **An answer of one number.** The leader would remember each round's parts, and forget them if it is lost. A number must also be unique across lanes and restarts, and a refused part needs a second kind of answer.
  All that the answers cost is 0.3 µs with 1,024 shards, and most of it is the visit to each shard, which stays.
- **Applying at the home before the quorum** would save the tail and one search for the row, about 0.3 µs by the profile. It needs a copy of the bytes that it replaces, and every read, deadline, copy and checkpoint would have to know of it. It was not built.
- **A buffer in the store for rows that are only appended,** such as verdicts, would save about 0.3 µs by the profile, for some 130 lines. It was not built.
- **No index on a witness** would save about 0.5 µs. But a witness needs its index just when both holders are lost, to find deadlines and lost states without a sweep.
- **Smaller batches of prefetches,** of 24, 64 or 160 entries, gained nothing. Nor did reading varints a word at a time: 70 ns for a header, against 62.
- **One buffer made a latent bug real.** A state recovery kept keys that pointed into the log, and rewriting one entry now moved the others. Monitors got a needless `state_lost`, which the simulator found within half an hour ([the bug](bugs/repair-asks-for-an-overwritten-key.md)).
  We should have made stale bytes fail before the change. A build that spoils the buffer at each trim, truncation and rewrite then ran 300 seeds of each random test, and found no other.

## Where the rest is

These are one profile each on four cores, with 256 shards, scaled so that parsing, folding and the trace log cost the same in both.

| µs an event | the prototype | `612a8e98` |
|---|---|---|
| parsing, folding, trace log, compression | 5.0 | 5.2 |
| sockets, syncs, runtime | 3.0 | 5.2 |
| the store's cache and checkpoints | 1.7 | 2.6 |
| host | | 2.3 |
| home and messages | | 2.4 |
| tables above the store | | 1.9 |
| logs | | 1.2 |
| lanes, routing and the rest | | 1.3 |
| all of the protocol | 2.2 | 9.1 |

Unscaled, the prototype took 10.6 µs in that hour, so the goal of 10 leaves no room for what it lacks. In the protocol no function is above 0.3 µs. Applying is bound by memory: each keeper follows an index slot, an entry and a cell for every row, and writes about two rows for a commit.
What would change that is fewer rows, such as verdicts and finished names in pages, or followers that take the home's files and apply nothing. The second would make a takeover replay all since the last checkpoint.

## Checks

`logmodel` now runs two shards that share their rounds and their write-ahead log, and a disk can sync one record at a time. Five planted bugs in rounds each break a script.
Random runs found three of them. The other two needed written scripts: an answer that joins one for an earlier record, and a record that passes the open one.
The runs with two shards also raised one false alarm, which one shard can raise too: a member that had never had an entry was taken to delete a copy.

With the beat, `TestTakeoversThatOutpaceTheDisksStarveNoSharedKey` failed in 6 of 32 streams, where it had failed in none of 64. There were two causes.

- A spare's early sync commits a ballot's first entry alone, and the ballots before it were then forgotten with their hosts unanswered. They are now kept until they are answered or replaced. That alone left 2 of 32.
- Each leg of an election waited for a step. Its members now leave the beat, and none of the 32 fails. At first a redirect took hosts off the beat too, which cost [a noisy cluster](noisy-machines.md) a quarter more CPU.

One of 64 streams failed with that first form, since the control group took the test's slow disks for stalled and called both holders down. That is not fixed.
