# Judging an archive

## The problem

`rove check` on a file lets all timeouts run out at the end, takes every absence for a fact, and keeps each key that has not ended in memory. A backtest must give the cluster's verdicts, must neither pass nor accuse on a gap, and must not need more memory for a week than for a day.

## Memory

The traffic here repeats a sample of the Kestrel workload in each hour, with other keys, and has one key that never ends.

| option | a day | a week |
|---|---|---|
| The pipeline for files, fed in order of time (1.4 and 9.5 million events) | 133 MiB | 396 MiB |
| Sorting by key on disk, on the same events | 266 MiB | 281 MiB |

The first grows with the keys that never end, and with its index of those that have. Moving both to disk would make each new key a random read, and `--against` would have to match verdicts that come hours apart.
With a key's events together, the two sets run side by side, and a key's future is known, which settling needs. The price is a temporary file of 65 bytes an event, and verdicts that come by key and not by time.

The sort deals records into piles by a hash of the key, and deals a pile again while it is too large. A pile of one key is dealt by time, so a busy key is no special case. It is judged by one core, though.

At first a pile was dealt into up to 128, and 2 MiB were sorted at once. The live heap was the same for a day and a week, about 110 MiB, but the resident size was not:

| | a day, 4.9 million events | a week, 34 million |
|---|---|---|
| 128 piles, 2 MiB, chunks of 16 KiB | 280 to 304 MiB, 1.52 to 1.62 million events/s | 348 to 352 MiB, 1.81 to 1.94 million events/s |

Those are three runs on 16 cores of a quiet machine. Each further level of the sort would also have added 40 MiB. So later deals have 16 piles, and the other sizes were halved, all at once.
On a shared machine, with about 2 million events a day, that took the day from 352 MiB to between 231 and 248, and the week from 383 MiB to between 251 and 253. The week's CPU time rose from 75 s to 89. The new sizes have not been timed on a quiet machine.

A profile is flat: 30% parsing, 19% monitors, 12% dealing, 9% gzip, and the rest in reading back and sorting.

## Gaps

**The invariant:** a verdict that is `satisfied` or `violated` on a history with gaps is the same on the whole history. `TestAGapOrAnEarlyEndNeitherPassesNorAccuses` removes random events from random keys, and passed 300,000 seeds.

An event names its past, so most losses show as a missing event, and a trigger whose past is whole is judged as usual. Three things rest on absence:

- An event that resumes follows earlier generations without naming them. It is made unsure if a gap lies between it and its process's last event on the key.
- `overdue`, and the violation of an `unlinked` rule, become `dropped`.
- Doubt settles because nothing lies beside it.

The first design only withdrew verdicts that said `settled`. Seed 73 broke that: a doubt settles once, and later triggers that follow it pass with no such flag. Now no doubt settles after a gap, and a key that spans one is marked, as the monitor already does for a drop.
Seed 1278 then showed that timeouts must stop a little before the archive's end, since a cluster fires them late. The end itself is a gap whose inconclusive verdicts are left out, which replaced a special case for it.

The marks are noisy. One killed node at 5,000 events/s gave 2,001 inconclusive verdicts among 2,000 live keys, while all 21,820 of the cluster's verdicts came out the same. They stay, since a `never` rule on such a key may have missed its match.

A second run killed one of five nodes for a second, at 2,000 events/s. Its gap of 2.1 s marked 2,001 of the run's 9,380 keys, which is all that were live, and all 12,387 other verdicts had the cluster's counts.
So a shorter gap would not help: any key may send its next event to any node. Only a list of the keys in the lost half second would, and that must outlive the crash, so it would need a sync or a second node on the path of events. It was not built.

Filters and marks were [made to follow one rule](what-a-backtest-may-hide.md) later.

## What is left

A key whose first archived event comes after a gap may have begun in it. Unless its entity has `starts`, that can't be told for `--retain-idle`. So after one crash, or in an archive that began late, such keys' doubt is `dropped`, and so is a violation among records from Kafka, which all resume.
The cure is for hosts to log each monitor's birth. That is one more record for each key on the path of events, and was not built.

A backtest [waits for a missing event as long as the cluster did](bugs/backtest-gives-up-before-the-cluster.md). It also [runs by the cluster's clock](bugs/backtest-counts-an-outage.md).

## Figures at `684023ea`

`bench/archive.sh` measured these on the [Kestrel workload](../docs/operating/load.md), in three runs on a machine of 32 cores. Every backtest of a live run gave exactly the cluster's verdicts.

| case | result |
|---|---|
| One archiver at 100,000 events/s | It stays within 2 s, on 0.8 cores and 240 MiB. The nodes use a sixth more CPU. An event of 700 bytes takes 43. |
| Two parts at 250,000 events/s | Each stays within 2.1 s. |
| A backtest on 16 cores | 1.0 to 1.9 million events/s for a week of 34 million, 1.4 to 1.7 for a day, and 0.05 s for 1,000 events. |
| Its memory | 214 to 222 MiB for that day, and 214 to 224 MiB for the week. |

The slowest run lost cores to its host. One key is always judged by one core.
