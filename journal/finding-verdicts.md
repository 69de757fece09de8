# Finding verdicts

This replaces the list in [listing-the-newest-verdicts.md](listing-the-newest-verdicts.md). The totals and the feeds' spans described there remain.

## The problem

With 621 violations over a quarter of an hour, the page showed the newest 100. Its last row looked like the start, ten minutes late, and most visible rows had a cause that most of all did not.
Nothing could search by time or count by cause. The aim was a page of violations, or a day's summary, in under a second among 100 million satisfied verdicts, with the live p99 moved by under a half.
A summary had to count exactly what a search lists, and a satisfied verdict had to cost almost nothing more.

## The index

At about 100 ns a verdict, a scan of that day takes 10 s of CPU before any disk. Counts for each shard, rule and minute are 1,024 × 5 × 1,440 = 7.4 million cells, or about 0.1 s to decode. That is the floor for a chart by minute.

| option | why not, or why |
|---|---|
| A row for each verdict that is not satisfied. | It can't chart the satisfied ones, and a storm makes summaries slow just when they are wanted. Not built. |
| A digest of 4 to 5 bytes for each verdict. | That is 5% of what a parcel may keep, and a day takes 1 s to decode. Not built. |
| A row for each rule and hour, rewritten as it grows. | It needs reads on the path of commits, and a busy shard's row reaches tens of KiB. Not built. |
| **Runs: for one set of facets and one minute, a count, the oldest and newest time, and a span of the log.** | Chosen. The home gathers them in memory and logs up to 1,024 batches' worth at once. The same runs count and locate. |

A new home reads the batches after the last logged sheet. A store of an earlier release is the case in which that is all of them, so it needs no migration.
The backward spans are gone, and with them the lingering and the hurried rounds of the old list. That also mended the known miss of a shard at a round trip of 980 ms.

## The order

The old list went by cluster time, so that a wrong clock could not bury other verdicts. Paging needs an order that never changes, and `since` must mean the `time` that a verdict shows. So the order is now that time, then shard and index.
Neither kind of time rises steadily in a log, because of takeovers and verdicts that are handed over. A search therefore always opens the leaf or run that may have the newest, and assumes no order.
The price is that a node whose clock is a day ahead tops the list until `until` is given.

## Expiry

Monitors expire in the order of their keys, which is no order of times.

| option | result |
|---|---|
| Go on counting expired verdicts. | A bar would be clicked and list nothing. Not built. |
| Mark a leaf as dirty, and count it again. | With keys that live for days, every sweep dirties every leaf. Not built. |
| Rewrite the leaves with each walk. | About 1 KiB of log for each batch that expires, by estimate. Not built. |
| Each `Expire` entry stores the runs that it deletes. Summaries subtract those, and a chore folds them in. | Built ("Search and count verdicts by time, label, cause and link"). I had guessed 170 bytes and 6 µs. |
| **The first entry of up to 16 stores them for all, and a new home checks the last record against its tables.** | Chosen. |

These are for 400,000 keys of five verdicts that expire on three nodes, on two cores of a busy machine. The CPU includes 42 s of idling. Each has two runs.

| | bytes between nodes, a key | CPU, s |
|---|---|---|
| no timeline | 64, 64 | 38.1, 36.1 |
| a record for each monitor | 500, 497 | 45.1, 40.3 |
| a record for each group | 149, 150 | 41.5, 39.3 |

So exact counts still cost about 8 µs for each key that expires. The records' keys are used again, since a scan would otherwise cross millions of deleted ones.
A monitor with over 131,072 runs would make too large an entry, so it sheds its verdicts first and expires one sweep later. My first version of that shed too few, and never ended.

## Figures

`go run ./bench/finding -verdicts 100000000 -rate 33000 -window 8s`, once, on a quiet machine of 32 cores with five nodes. The tables took 5.2 GiB, which the page cache held.
The build differs in one line, which spreads the verdicts' times over a day. One in 1,000 is violated, and every count was exact. Each question was asked five times, right after the fill.

| question | median, ms | slowest |
|---|---|---|
| the newest 100 violations | 241 | 653 |
| 100 violations of 12 hours ago | 155 | 206 |
| 100 of all verdicts of 12 hours ago | 303 | 368 |
| a search that finds nothing | 132 | 145 |
| the day's violations by rule, cause and link | 68 | 72 |
| the same by minute | 56 | 77 |
| all 100 million by rule | 130 | 136 |
| the same by minute | 117 | 126 |

At 33,000 events a second, the live p99 was 9.8, 9.4 and 9.0 ms alone, and 13.5, 11.6 and 12.6 ms beside one of these questions a second. The slowest answer then took 805 ms.
I had expected a page to be cheaper than a summary of everything. It is not, and I have not profiled why. A page asks all shards for their newest time and then reads batches from 100 of them.

A flood took 31.5, 33.2 and 33.0 µs an event before the timeline, and 33.7 and 32.1 with it. Adding a verdict to a sheet takes 69 ns.
Before compression, a satisfied verdict takes 12 bytes of timeline at a million a day, 5.9 at 10 million, 0.79 at 100 million and 0.13 at a billion.

Stores of 5 million verdicts from `bb9736ec` and from `fd5eef8` gave an exact summary 3.3 and 3.5 s after the new nodes started.

## Not done

- Nothing was measured with tables larger than the page cache, or on over five nodes. A question is one message to each shard and back, whatever the size of the fleet.
- A summary's answers are not added up on their nodes, so thousands of rules make it large.
- A follower with `since` still reads from the oldest verdict, and its node drops the early ones.

`bench/finding` is no longer in the tree. Commit `528fe4b7` has it.
