# The promises of the fourth release, checked from outside

After the last fixes, a model that had written none of the code listed the promises, and checked records of requests against them on `1a79b6a5`.

No run lost an event or gave a wrong verdict, and no log had a panic, a race or a broken invariant. **Prompt timeouts failed the check in an overloaded run.**

## Method

Each node was an unchanged process with its own network namespace and file system, kept in memory. Callers recorded posts, streams, lookups, four roaming cursors, listings, searches and summaries, while rules were put and withdrawn.
A checker that shares no code with rove worked out each key's verdicts from the record.

Two or three faults overlapped. They were kills, crash loops, pauses, cuts in one or both directions, lost packets, drains, power cuts, and empty, old, hung or full disks. Two more nodes kept joining and leaving.
A cluster was aged only by filling it with sleeping monitors, and each run lasted a few minutes.

The checker noticed all 24 lies that were planted in a record. It also failed, as it must, when every disk was put back undeclared.
An earlier form of it excused `state_lost` on any key in a run with a double fault, and never required that a key expires. Now the key must have been born before such a fault was repaired, and expiry is required.

## The promises

| promise | check |
|---|---|
| Order | Random causal graphs, sent in any order and with repeats, get the model's verdicts for `require`, `forbid`, `not`, `never`, races, counts and sums. |
| Two machines; nothing silent | Each acknowledged trigger has its verdict, and every sleeper is woken. No lookup denies a key or counts too few events. A healed cluster names two holders. |
| One verdict | An instance has one id and one text in every reading, and none disappears. |
| A cause for every doubt | The record justifies each `inconclusive`, and each gap, drop, conflict, missing link and missing attribute gets one. |
| No late answer passes | A timely answer is `satisfied`, a late one is `overdue`, and no timeout fires early. |
| Prompt timeouts | None waits through 10 s in which no fault begins or ends and no stall of over 6 s ends. That is lenient where faults overlap, so separate runs apply the plain bounds. |
| Expiry shows | An ended key expires, never too soon, and its next event gets `expired`, even after another `*`. Its values leave the disks within three retentions. |
| Keys that never end | One key is judged exactly through as many as 49,600 events. |
| Monitors move | In a calm cluster, `host` and `hops` follow the events. An attribute that no rule reads is found on no other node's disk. |
| Emitting never waits | Two Go clients pass context, and one's buffer overflows. Drops add up, and each key is judged rightly or marked. |
| Cursors and searches | No cursor skips, repeats or gets 410. A whole answer has all that was published before. |
| Zones | Losing a whole zone with its disks marks nothing. |
| A full disk ends no node | No node exits, and the cluster is whole after each round. |
| No token in the clear | Five calls with no token get 401, and a node refuses plain HTTP beyond loopback by default. |

These runs did not check mixed releases, the rate of a drop filter's false marks, the other three clients, restores, `rove recover` or `Emit`'s bound of 1 ms. "Three copies" was checked only by losing disks.

## Runs

Two runs at a time shared four cores of a busy machine, except in the second row.

| run | nodes | keys | events | faults and departures | latest timeout, s late | result |
|---|---|---|---|---|---|---|
| 400,000 sleepers and overlapping faults | 8 | 507,986 | 1,268,548 | 94 | 42.5 | **failed** (a timeout is over 10 s late: 1176) |
| the same seed, with the cores to itself | 8 | 495,886 | 1,204,408 | 126 | 24.3 | held |
| double faults and power cuts on ext4, which drop unsynced writes | 7 | 138,704 | 378,292 | 46 | 16.9 | held |
| whole zones | 11 | 134,694 | 351,232 | 63 | 14.0 | held |
| a build with Go's race detector | 7 | 31,129 | 87,340 | 54 | 18.2 | held |
| calm, with a bound of 2 s | 5 | 120,132 | 288,912 | 0 | 1.1 | held |
| planned restarts, with a bound of 5 s | 5 | 114,406 | 259,772 | 9 | 3.1 | held |

In the first run the cores were full, and the late timeouts followed full disks, a power cut and a drain. The manual lets timeouts wait in an overload, and the second row suggests that this was the cause.
It does not prove that, since a seed does not fix the faults' timing. Even there, faults in a row held a timeout back for 24 s.

No double fault in these runs happened to lose a state. One run on `a7411ab7`, a few commits earlier, gave 7,975 `state_lost`, each with a cause. Another there had single failures, and its latest timeout was 5.7 s late.
Those first runs also showed two mistakes in the checker's new parts. It left the Go clients' verdicts out of the rules' counts, and it wanted a `*` at once for an ended monitor that had lost its state.

`Emit` took 1 to 4 µs at the median, but 1.4 to 3.5 ms at the 99.9th percentile. The highest was on a core with no node, though other work could use it. The scheduler is the likely cause, which we did not show.

## Can work be put off for ever?

Copies and merges now [stand aside in a backlog](a-repair-near-capacity.md). By reading, nothing stops for good, but the limit of 30 s is looser than it sounds.
A gap of 0.75 s in the backlog begins it again, and merges that have stood aside stay so for as long as copies keep coming. Each still takes a step every 0.4 s, and merges stop resting at 40 runs.
Erasures never stand aside, and a full disk brings them forward. An old span that is pruned late costs only room.

We then killed one of five nodes on two cores, beside bursts of new keys that lasted 10 s in every 12. These are single runs on a busy machine.

| code | keys at the kill | whole again within | disk for each key by then |
|---|---|---|---|
| `5b260eb6` | 908,000 | 30 s | 1.1 KB |
| `a7411ab7` | 1,114,000 | 50 s | 1.4 KB |

A short reading of cold reads, expiry, tombstones and state recovery found no wrong answer.
