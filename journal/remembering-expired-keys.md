# An expired key leaves a tombstone under a 64-bit fingerprint

**Problem.** A key whose monitor had expired looked new. In an outside check with `--retain 3s`, 100 of 100 correct refunds
were `violated`, 100 of 100 second deliveries passed, and late repeats got second verdicts. The target makes 860 million keys a day.
Remembered for 30 days, that is 26 billion, or 25 million in each of 1,024 shards. Fewer than one new key in a billion may be mistaken for an old one.

**Options.** Only the last was built, and the others were weighed on paper.

| option | why not |
|---|---|
| Keep the monitor's header under its name | It costs the name and about 25 bytes, and the name outlives its retention. |
| A Bloom filter for each shard and period | At one in a billion it takes 5.4 bytes a key, and 30 probes. In memory that is 140 GB for one copy of the cluster; on disk a birth reads one block for each period. |
| Buckets of sorted fingerprints | About 7 bytes a key. But each expiry reads and rewrites a bucket on every member, where applying an entry must not wait for a disk. |
| One table entry for each key, under 8 bytes of SHA-256 | Chosen. An expiry is a blind write, a birth is one point read, and the table is copied like the others. |

A new key matches one of 25 million fingerprints once in 7 × 10^11. The value says until when the tombstone counts, and whether the monitor had
its `*`. That time is rounded up to a sixteenth of `--retain-idle`, so that values repeat and compress. A birth compares it with the clock,
so deleting lapsed tombstones can be slow: the home walks them eight times in a retention, and logs the fingerprints to delete.

**Who refuses the birth.** A host folds a first event on the spot. The home finds the tombstone when the commit arrives, writes a marked monitor, and so makes
that commit stale. The monitor's header gets the flag `Expired`, and the home leaves out all its later verdicts. A flag in the monitor's state would have spared hosts the
useless judging, but would be gone with a lost state. The witness has the header.

**Measured** with `BenchmarkAbsentTombstone`: random keys in 600 tables, page cache warm, on 32 cores with a load average of 40 to 60.

| tombstones | bytes a key, for each of three copies | read of an absent key |
|---|---|---|
| 18 million, merges finished | 14.2 | 53 µs mean (50 µs of CPU), 314 µs at p99 |
| 30 million, without waiting for merges | 14.4 | 1.1 ms mean, 10.7 ms at p99 |

I had guessed 11 bytes. The second row was not profiled, so how much of it is the busy machine is not known. A cluster's p99 with that many tombstones was not measured.

**One read, and mostly none.** The store had one Bloom filter of 4 MiB for all tables, which passed 21% of absent keys at 10 million. Tombstones would have
filled it, and a birth would then have read both the monitors and the tombstones. Now the monitors have a filter that grows, at one to two bytes a key. Verdicts have none, since
only those that exist are asked for. Tombstones have one that grows to 16 MiB, or 16.7 million keys on a node. Past that each birth waits for one read on another goroutine.

**Not covered.** Monitors that `fd5eef8` expired left nothing behind.
