# Cold monitors are read off the core's goroutine

**Problem.** A monitor that has left the cache was read from Pebble in the middle of a turn, at both holders. Every other key of the node waited.
Earlier runs hid that, since the tables fitted the page cache.

**How it was measured.** Five nodes on eight shared cores held 4 million idle monitors from `bench/idle`, in 1.1 GB of data. A throwaway program sent 500 events a second
to 50 hot keys, and woke random idle monitors, for 3 s a case. To stand for a store far larger than memory, it dropped the tables' files from the page cache
every 50 ms. The disk was a virtual SSD. These are the hot keys' times to an acknowledgement in ms, in three runs each, in turn:

| idle monitors woken | page cache | p50 before | p99 before | p50 after | p99 after |
|---|---|---|---|---|---|
| none, 4 s after a start | kept | 6.2, 2.0, 1.7 | 174, 15, 4.5 | 137, 1.8, 1.5 | 879, 10, 12 |
| 2,000 a second | kept | 1.9, 2.8, 2.3 | 7.5, 4.6, 5.1 | 58, 2.1, 1.6 | 314, 6.2, 3.0 |
| 10,000 | kept | 3.2, 4.4, 3.7 | 6.1, 8.8, 7.6 | 3.1, 3.6, 2.5 | 34, 12, 4.7 |
| 2,000 | dropped | 3.2, 4.3, 3.6 | 7.4, 8.9, 8.8 | 2.1, 2.6, 2.5 | 3.5, 5.4, 5.1 |
| 10,000 | dropped | 8,115, 357, 19 | 13,024, 985, 191 | 3.2, 3.8, 3.3 | 7.0, 9.6, 6.8 |

So reads from the page cache did little harm, and reads from the disk could stop a node. The first run of each build was slow even with nothing woken.
We did not find out why. Both came soon after the filling, on a machine that had more work than cores.

**Chosen.** `Disk.Fetch` says whether a key is in memory, and if not has one of up to eight goroutines read it into the cache.

- A home puts a summons or a commit aside until `Disk.Fetched` reports that read. The protocol already allows any message to be late, so it needed no change.
  In a quarter of the simulator's seeds, `Fetch` says "not yet" at random.
- A backup can't put an entry aside, since its shard's log is in order. But it needs the old state only at the commit, a round trip later, so it starts the read on arrival.
- A key that turns out to be absent is cached as deleted. That covers births that pass the Bloom filter.
- A read's result is thrown away if its key is cached by then, or if entries have left its table meanwhile. So it can't undo a write.

Weighed on paper: holding back a whole frame before the core sees it, which would delay the hot keys in that frame.

**The price** is about 5% of the nodes' CPU at full speed, where the live monitors don't quite fit the cache. Divided by the load process's CPU, the nodes' was
2.17 to 2.28, and 2.09 to 2.16 with `Fetch` turned off.

We twice tried to win that back by leaving quick reads to the core: up to 16 in a turn while their mean was under 50 µs, and then up to 0.5 ms of them while it
was under 100 µs. The ratios were 2.10 to 2.18 against 2.07 to 2.18, and 2.20 to 2.23 against 2.14 to 2.38. Neither showed a gain, and both were dropped.

**Still on the core's goroutine:** scans, lookups by users, and a backup's read if the commit comes first.
