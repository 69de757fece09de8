# The delays and windows that remain

**Problem.** At `fd5eef8`, eight delays batched one flow of events, and five schemes sent data in windows. One mechanism for each job would be easier to
understand and to tune. The plan was a "send by" time on every message, and one chunked transfer with credits. Neither was built. This entry says what there is instead.

## Delays

| at `fd5eef8` | now |
|---|---|
| the client's linger, and its gap between batches | Both stay. They run in the user's process. |
| the loop's pace | Stays. |
| patient commits, in `shard`, with bundles beside plain appends | Deferred entries, in `replication`. Bundles and their unbundling went in `dd2c083`. |
| answers that wait for their frame, and patient answers | Both stay. They are one type with two waits (`ingest/stragglers.go`). |
| the feeds' relays and lanes | Deleted in `eb8c4a8`. [Relays for any frame](relays.md) took their place, and hold frames too. |
| TCP's delayed acknowledgements | [Deleted](special-mechanisms-of-a-node.md) in `eee0c7a`. |

So seven remain. They hold different things in different places: events in a client, inputs before the core, entries before the WAL, frames at a third node,
and answers on a client's socket. A deferred entry saves its syncs as well as its frames, which a deadline on outgoing frames would not do.
What we did do is state their relations to every timer that could take a deferral for lateness, in the test of `internal/base/limits`.

## Windows

| transfer | who drives it | what bounds it | what it protects |
|---|---|---|---|
| a copy of tables (`shard/copy.go`) | the sender | 4 chunks for each node, and a budget for each tick | a receiver that stores slowly |
| state recovery (`shard/fetch.go`) | the receiver | 2,048 keys asked of each node | the donor's disk |
| pieces (`host/pieces.go`) | the receiver | up to 4 questions, while answers are quick | small keys on the same link |
| a feed's history (`query/window.go`) | the receiver | bytes for each 4 ms, up to 8 MiB | live verdicts |
| bulk (`env/bulk.go`) | the sender | one message for each peer | the link, against repeats |
| entries (`replication/peers.go`) | the sender | bytes for each peer, and fewer for catching up | new commits |

There are six now, and none was merged. They count different things, and none carries a plain stream of bytes. A chunk of a copy must keep its place among the log's entries, and the three
that the receiver drives choose each question from the last answer. A shared type would hold only a counter. A transfer below all of them, in `transport`, would
replace bulk and the second connection, but it changes the order in which frames arrive. That was weighed on paper only.

## Three doubts, measured

Each was switched off alone in a build of `6b5e759`. All three stay.

**Bulk's bookkeeping** seemed needless, since entries are no longer resent blindly. But hosts still repeat requests, and a grant or a commit can hold a whole state.
**The second connection** carries heartbeats round such a state. The simulator models it by exempting the control group's frames from the link's queue.
The figures are from the two `TestALargeState` tests, with two whole states that each take 1.8 s to send.

| case | five rounds of events after a hop | ten rounds after the backup is killed |
|---|---|---|
| everything on | 4.0 s, 2.4 states sent | 4.6 s, 2.8 states sent |
| no wait before a repeat | the same | the same |
| several bulk messages at a time | the same | the same |
| neither rule | 58 s, 122 states sent | no acknowledgement in 30 s |
| no second connection | 4.0 s, and the view changed four times | no acknowledgement in 30 s |

Either of bulk's rules is enough here. We kept both, since these tests show the purpose of neither alone. The simulated sender knows when the receiver is through with a frame,
where a real one knows only that the kernel has it. And two states never overflow a peer's queue. With states in pieces, no switch changed more than 0.02 s.

**The host's prefetch** was measured with `bench/onemachine stream-full`, for 6 s. The machine's load average was over 100 on 32 cores. Runs that alternated
gave 28 to 79 µs an event for one binary, which says nothing. So the two binaries then ran at the same time, five times over:

| | nodes' CPU, µs an event |
|---|---|
| with | 61.4, 49.6, 35.9, 40.8, 44.2 |
| without | 58.1, 55.8, 36.9, 44.0, 50.9 |

It saved 3 to 13% in four pairs, and cost 6% in one. Once the machine was nearly quiet, alternating runs of 5 s gave 22.5, 21.0, 23.2 and 21.5 µs with it,
and 24.1, 22.9, 23.8 and 21.1 without. So it saves about 4% at full speed, and throughput was higher in all four pairs, by 1 to 10%.

## The size of one event's path

Five nodes and two clients ran in one process, built with `-cover`. 211 events, 25 ms apart, each had one hop and one verdict for a subscriber.
A statement counts if it ran at least 190 times more than in an idle period of the same length.

| commit | files | packages | statements |
|---|---|---|---|
| `fd5eef8` | 167 | 26 | 2,822 |
| `d844018` | 219 | 32 | 3,498 |

A run some commits earlier gave 208 files and 3,380 statements. We did not find out how much of that difference is chance.
The path has grown, where the aim was to shrink it. Replication has its own package now, with 13 files on the path, and routing adds 6.
The quorum protocol does more for each entry than the one that it replaced, and no other part became much smaller.
