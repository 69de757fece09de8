# Hot entries go to a flat file, and only cold ones to Pebble

**Problem.** An event rewrites a monitor on three nodes, and a write to Pebble costs 5 to 10 µs: more than the
whole budget. A write-back cache helps only if keys are rewritten several times between checkpoints. With 48,000 live
keys on a node and 20 MiB of cache they are not, since the cache is full again after under two writes for each.

**Chosen.** A checkpoint dumps the most recently written 70% of the cache to a flat, unsorted file, and moves only the
rest into Pebble, as one ingested file that also holds the checkpoint's marker. Tables that are never read by key,
such as verdicts, leave first.

**Measured** with `BenchmarkParcels`: 6 million events, 48,000 live keys written 12 times each, 3 verdicts a key,
and a 2 ms sleep every 1,000 events. CPU is the whole process for one event, with the journal, the garbage collector
and about 0.5 µs of the benchmark's own. The machine was busy with other work, and the same build varied by 10%.

| variant | entries into Pebble an event | CPU, µs |
|---|---|---|
| Pebble's columnar blocks, ingest | 0.34 | 3.98 |
| the same through a batch and a flush | 0.34 | 4.16, and a larger heap (38 MiB against 29–34) |
| the same without our own filter | 0.34 | 5.21 |
| row blocks | 0.34 | 3.77–3.95 |
| row blocks, every changed entry into Pebble | 0.84 | 4.69 |
| row blocks, 256 KiB write buffer | 0.34 | 3.60 |
| that, with no compression | 0.34 | 3.55 |
| that, compressed, merging after 24 checkpoints and not 8 | 0.34 | 3.17 |

We took row blocks and merge after 16 checkpoints, since a cold scan seeks in every unmerged file. The write buffer
and dropping compression were within the noise. Without the sleeps the result costs 3.0 µs an event. I had expected
the flat file to save well over 1 µs an event; it saved 0.7, because dumping takes a cache miss for each value
(9% of the profile). The largest single cost is cache misses in the lookup (17%).

**Absent keys.** Each birth reads a key that is not there. Pebble's filters made that about 16 µs, as it asks each file in turn.
One 4 MiB Bloom filter over all cold keys makes it one memory access. It is rebuilt by a background scan at each start.
With 10 million keys it passes 21% of absent keys, at about 20 µs for the average one.

**The caller's share.** Copying the changed entries would pause the node for milliseconds (weighed on paper).
So the cache is frozen in place: later writes to its entries go to a side list, and eviction follows in steps of 256
([since cut to 32](the-slowest-verdicts.md)).
The longest pause in 19 checkpoints was 0.55 ms. Syncs meanwhile took 130 µs at p50, 327 µs at p99 and 663 µs at p99.9.

| operation, less the 45 ns that makes its key; quiet machine | time |
|---|---|
| `Get`, `Put` of a live key | 50 ns, 62 ns (about 250 ns on a busy machine) |
| `Get` of an absent key | 35 ns |
| `Get` from Pebble | 6.5 µs; 70 µs among 10 million keys |
| `Scan`, `Clear` of an empty table (no key made) | 12 ns, 5 ns |
| `Scan` of ten keys that reaches Pebble | 12 µs |

With 10 million keys the live heap was 29 MiB, and the process peaked at 73 MB resident with `GOGC=50`. It reopened in 0.3 s.

**The hot file, measured again by itself.** `BenchmarkParcels` with 5 million events, three pairs of runs side by side on a busy machine. The variant puts every changed entry into Pebble at
each checkpoint and leaves it in the cache. Like the hot file, it writes an entry again that has not changed since, which a full design would avoid.

| variant | CPU for a write, µs | entries into Pebble | bytes written to disk, GB |
|---|---|---|---|
| with the hot file | 4.69, 4.53, 4.54 | 0.40 | 2.1 |
| without | 6.17, 5.77, 5.53 | 1.19 to 1.28 | 1.8 |

The hot file stays. It saves a fifth of the store's CPU, or about 1.2 µs on each of an event's two holders, where a whole event takes about 16 µs at full speed.
