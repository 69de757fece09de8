# Cold rows lie in runs of our own files

## Problem

Among 20 million sleeping monitors, five nodes carried 16,000 events a second, against 196,000 among 100,000. A cold event read 19 to 61 kB, a start read every table,
the filter in front of Pebble was rebuilt by scans and given up at 16.8 million tombstones, and an erasure rewrote the tables many times.

Unless a table says otherwise, five nodes and the load of `go run ./bench/soak` shared four cores of a busy machine, each figure is from one run, and every verdict was checked.
CPU times of like runs differed by up to a third.

## Roofline

A warm event at full speed takes 39 µs over all nodes, so half the speed leaves 39 µs for being cold. That pays for two lookups, at the home and the backup, and for writing and merging six rows: three of the monitor and three of its verdict.
From the page cache, a read of 2 kB takes about 1.5 µs, and unpacking it 2 µs. Writing a row takes 0.15 µs and reading it 0.07 µs, so five passes over six rows take 7 µs. The floor is about 15 µs.

## Options

**Pebble with a large cache** ("Try Pebble with a block cache of 400 MiB") was built first, and not measured by itself. The next option includes it.

**Pebble, tuned behind the same interface** ("Try Pebble again, tuned within the same memory"). It has the budget as its block cache, the same pacing of the collector, the same checkpoints, index blocks of 4 KiB,
no filters in its last level, and our old filter in front, outside the budget. Its lookups run on the lane, as if none could wait for the disk. These are 4 million monitors at 128 MiB:

| | full speed, events/s | µs an event | bytes read an event | largest node, MiB |
|---|---|---|---|---|
| 100,000 monitors, for comparison | 85,000 | 39 | 760 | 124 |
| Pebble, blocks of 4 KiB | 20,900 | 171 | 6,500 | 151 |
| with lookups on other goroutines | 16,300 | 230 | 6,700 | 162 |
| with level 0 a quarter as deep | 16,100 | 229 | 9,800 | 151 |
| the same, with no filters in its files | 11,900 | 308 | 14,300 | 151 |
| with blocks of 2 KiB, and a base level of 256 MiB | 26,200 | 138 | 3,700 | 155 |
| **runs of our own** | 58,800 | 58 | 7,600 | 136 |

The best of those settings then ran beside ours on a machine of 32 cores, eight for each cluster and its load, with one disk for all. Pairs are two steps in a row.

| | `--memory` | 100,000 monitors | 20 million, Pebble | 20 million, ours |
|---|---|---|---|---|
| full speed, thousand/s | 1 GiB | 120, 119 | 21, 18 | 67, 60 |
| | 128 MiB | 95, 69 | 35, 26 | 69, 65 |
| µs an event at 3,000/s | 1 GiB | 706 | 884 | 705 |
| | 128 MiB | 686 | 698 | 656 |
| largest node at full speed, MiB | 1 GiB | 294 | 937 | 398 |
| | 128 MiB | 144 | 166 | 146 |
| filling, thousand/s | 1 GiB | 143 | 103 | 118 |

Both large clusters were filled and measured at 1 GiB, and then restarted with 128 MiB. Pebble still owed merges in the first part, so the second is the kinder to it, and ours is about twice as fast there.
Tuned, Pebble too meets the target at 3,000/s. With 4 million monitors and 1 GiB it carried 42,000 and 36,000 events/s, with blocks of 1 KiB 35,000 and 30,000, and ours 54,000 and 65,000.
Its erasure and its tombstones were not tuned or measured again. At this size, more memory gains ours nothing.

`BenchmarkLookups` has the store alone, with 12 million rows on one processor:

| | Pebble, 16 MiB | ours | Pebble, 419 MiB | ours |
|---|---|---|---|---|
| a present key, µs | 16.4 | 8.6 | 12.8 | 9.6 |
| its garbage, bytes | 7,500 | 32 | 4,900 | 32 |
| an absent key, µs | 0.5 | 4.8 | 0.6 | 1.3 |
| CPU of the whole run, s | 56 | 26 | 57 | 24 |
| opening, s | 1.4 | 0.02 | 1.7 | 0.02 |

Pebble's row for absent keys is our one filter in front of it, which took 16 MB on top. One filter is faster than one for each run, and that is what we gave up. Its opening time is the verifying, which could have moved to the background too.
What tuning can't mend is that a build without cgo allocates each block that a lookup reads, and that a lookup opens an iterator in every file of level 0. A shallow level 0 quadrupled the bytes written.

**Our runs in Pebble's `sstable` files.** With a buffer pool and its index in memory, that reader is as good as ours. Two runs each, on 600,000 rows:

| | `sstable`, row blocks | `sstable`, column blocks | ours |
|---|---|---|---|
| a lookup, µs | 3.3, 3.9 | 3.6, 3.7 | 3.4, 3.9 |
| scanning a row, ns | 65, 71 | 60, 75 | 47, 77 |
| writing a row, ns | 175, 278 | 227, 321 | 136, 138 |
| size, MB | 27.1 | 28.9 | 26.9 |

We had guessed that it could not read without garbage, and measured this only after ours was built. So the gain in lookups comes from the runs and their filters, and not from the format of a file.
The format stays for the [dictionary](compressing-parcels.md), which `sstable` has no place for and which saves a third of the disk, and for the cheaper writing. Pebble still gives us `vfs`, with its power cuts for tests, and reads the tables of earlier releases.

**Mapping the files into memory** was rejected on paper. A page fault stops a lane, and mapped pages fall outside any budget.

## The design

- A checkpoint adds a run, and runs of about one size are merged. A row of 12 million was written 4.0 times.
- Each file stores its filter. Small runs get 20 bits a key and the largest 10, since a lookup asks them all. Where not all fit the memory, the largest go first. A key that exists never needs the oldest run's.
- A lookup first reads with `RWF_NOWAIT`, on the lane. With the page cache emptied every second, 20 million monitors gave 19,600 and 29,000 events/s.
- Clearing a table is an entry in the contents. A run is rewritten once a quarter of it is cleared.
- A merge commits after each file, so it needs little room and can be cut off anywhere.
- A start verifies 64 MiB, and the rest in the background. Damage leaves a note, or a supervisor would bring the node back again and again, and its disk would go on counting as a copy.
- A released store's Pebble database is the oldest run until a merge has rewritten it. Converting it at the start would have taken half an hour for 100 GB (computed), and room for two copies.

## Tombstones

The first draft kept all tables in the same runs. Then each erasure would have rewritten a month of tombstones, so monitors, tombstones and ordered tables got runs of their own.
With 200 million tombstones and 16 MiB, the filters of the large runs don't fit:

| | reads for an absent key | times that a row is written | bytes a row |
|---|---|---|---|
| merged like monitors | about 7 | 5.4 | 11.4 |
| **an unfiltered run is merged once a fifth as much lies above it**, and index pages come before filters | 1.03 | 11.2 | 11.1 |

The first row includes some reads of the verifying, which ran meanwhile. By design, the second rises to about two reads just before a merge. That lookup took 10 µs, where a parcel's events take over 300 µs at full speed.
On three nodes with 18 million tombstones each, an event took 1.05 times the CPU that it took while they were new, and the p99 was 0.6 times as long. A second run, on four busy cores, gave 1.09 and 2.5 times.
No cluster was run with 200 million.

## Erasing

An erasure is one merge of all runs of monitors, and one of the ordered tables. Nodes take turns: each one's is the golden part of a period after that of the number before.
A node with 1,148 MB of tables took about 90 s, and its tables were never seen over 1,190 MB. At 3,000 events/s, the p99 of its 12 s steps was 17 to 21 ms, twice over 40, and 12 ms afterwards.
With 6 million monitors it was 18 to 25 ms, against 13 to 19. So the target of 1.5 times is near, and that machine was too noisy to say on which side.

**Expiry by dropping files** was not built. A monitor's time of expiry moves with each event, its home may spare it, and it leaves a tombstone, so no file of monitors expires as a whole.
Verdicts go with their monitor, so one long-lived key would keep a whole file. A file does go unread once all its shards have left the node.

## Mistakes

- The runs that came of one released database shared an id, so a later merge of one read all three. The test that cuts the power before each write of an upgrade found it.
- With `--memory 1GiB`, two of five starts took 4 s. The cache took so long to fill that the WAL held 128 MiB, with a cold read for most entries.
  A checkpoint is now also due after about a second's worth of replay. Starts then took 0.4 to 1.6 s.
- Paused scans held up to 8 MiB of buffers, until they read 16 KiB at a time.
