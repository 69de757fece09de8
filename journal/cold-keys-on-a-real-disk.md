# Cold keys, new keys and erasures, once the tables outgrow memory

It follows [cold-rows-in-runs](cold-rows-in-runs.md).

## The problem

Profiles of 500 million monitors on twelve machines had a third of the CPU in cold reads. The backup made 43% of those. A read that must not wait took 16%, since a miss starts the disk's read on the lane. Late in the fill, filters took 15%.
The roofline of a cold event is one read, at its home, off the lane. That of a new key is one wait for memory, if all filters are asked at once.

## Cold reads

Five nodes with 4 million monitors shared four busy cores with the load, and their files were dropped from the page cache each second. Each row is one run, and includes the row above.

| | full speed, events/s | µs an event | bytes read | bytes written | p99 at 10,000/s, ms |
|---|---|---|---|---|---|
| before | 16,700 | 201 | 7,700 | 1,680 | 241 |
| a state of up to 512 bytes that has slept for 10 s is logged whole | 21,800 | 152 | 4,500 | 1,870 | 201 |
| while a quarter of the reads miss, only one in 16 is tried on the lane | 23,000 | 146 | 4,300 | 1,740 | 60 |

Three nodes with 6 million then had eight cores of another machine, in three pairs of runs. The second build also [collects more often](keeping-the-memory-budget.md).

| thousand events/s | before | after |
|---|---|---|
| in the page cache | 61, 61, 76 | 48, 65, 88 |
| dropped every 0.3 s | 29, 7, 33 | 30, 10, 49 |

That machine's host took cores away unevenly, so these show no sure gain in speed. The bytes read fell in all six pairs, by 23 to 49%.

`io_uring` could start several reads in one call, and was not tried. Containers often forbid it, so it would be a second path.

## New keys

A lookup asked each run's filter in turn, and waited for memory each time. It now prefetches all their lines first. Among 30 million rows, `BenchmarkLookups` went from 1.8 to 1.0 µs for an absent key.
A present one went from 8.8 to 10.2 µs, in one run each, and now pays for all filters. Each lane also remembers its last 512 absent keys, since a birth asks several times, and a large budget gets huge pages. Neither was measured alone.

**200 million tombstones** were written straight into each of three nodes' tables, in three batches, with the default memory. At 20,000 events a second of parcels, an event took 99 µs against 83 without them.
A profile gave the lookups 4% and the first pruning 4%. With the page cache dropped it took 105 µs, and the collector had 8%, since the index's pages fill their share of the memory. **The aim of 1.1 times is missed, at 1.2.**
Two earlier runs took 121 and 623 µs and fell up to 86 s behind, with no bad verdict. The machine was swamped then, and a run without tombstones fell 19 s behind too. They have no profile, so the cause is open. The pruning still reads on the lane.

## Erasing

An erasure writes each row once, and took a quarter of a core for that. It now spreads its work over an eighth of its period, down to a sixteenth of a core.
These are the p99s of steps of 4 s at 3,000 events a second, with three nodes and 6 million monitors on four cores. One node was erasing.

| ms | calm | erasing |
|---|---|---|
| before | 15, 9; 7, 32; 12, 10 | 16, 12; 34, 20; 10, 8 |
| after | 12, 23; 22, 17; 7, 6 | 11, 21; 15, 16; 5, 5 |

An erasure no longer stands out, but ordinary merges ran in several calm steps, and the noise is larger than the aim of 1.5 times. Data can stay up to an eighth of the period longer.

**Dropping files** was again rejected on paper. A parcel lives for days, so its old states lie among those of live keys, in the oldest run. Erasing it means rewriting that run, wherever its last state lies.
Old files of verdicts could stay under a long retention, if each had a dictionary of its own rows. That would take 2 MB of memory for each GB.
So one entity with a short retention still has a node rewrite all its tables, for up to a tenth of its time.
