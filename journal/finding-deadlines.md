# An index of unfinished monitors

**Problem.** Deadlines live in a home's memory, so a new home must find them on its disk. It swept every retained monitor at 500,000 a
second, and [five nodes keep 47 million each](thousand-nodes.md) after a day. The same sweep found the monitors that are owed `state_lost`.

| option | finding |
|---|---|
| An entry at each birth, deleted at the end | Weighed on paper: six more table writes a monitor, and a third more cache for each live one. |
| The store writes entries as it evicts | Weighed on paper. A witness's tables leave the cache first, so it would still write two for each monitor. The simulator would not test it. |
| Notes of births and ends in one cached value for each shard (a3e67b2) | 1.7 and 2.1% of a node's profile. Reads from Pebble took 1.7 and 2.9%, against 0.6% before, probably because the notes pushed live monitors out of the cache. |
| The same notes in pages of 512 bytes, in a table that leaves the cache first | Chosen: no samples, 0.5 and 0.9% in three profiles. |

A birth and its end cancel out when the notes are sifted, so only long-lived monitors get an entry. No member reads the old header to make a note:
a birth keeps nothing of an old state, and a monitor stays ended. That can overstate a standing, so the home checks each monitor before it acts.

**The hot path** was measured with `bench/onemachine client-33k` at 10,000 events/s, on two cores of an overloaded machine. Nodes took 123, 128 and 123 µs an
event with the index, and 132 and 127 without; a third run without it collapsed while loading. The largest node had 106, 102 and 92 MiB, against 95 twice.

**Reading an entry's monitor** costs a lookup in Pebble, many times a step of the sweep. Where most monitors never end, a review by
lookups would be slower than what it replaces. So an entry also says whether the monitor has had a deadline, those go first, and the sweep runs beside the rest.

**Older disks.** The index is in tables that the released program never opens, and is saved with the replica's position. If the two
differ, as after an upgrade or a downgrade, it is built again in the background, and the sweep does the job until then.

## Measured

`go run ./bench/idle --nodes 3 --monitors 7000000 --failover`, on the same two cores: the time from a kill to the last of 3,000 timeouts of 1 s. The
released program wrote the data. With no retained monitors it is 2.2 s, since a new home waits 2 s for late events.

| build | seconds |
|---|---|
| without the index | 17.5, 10.0, 12.2 |
| just upgraded, index not yet built | 16.9 |
| index, with the sweep running beside all of the review | 5.5, 5.4, 5.2 |
| index, with the sweep waiting for the deadlines' review | 4.5, 11.0, 4.5, 12.4, 7.0, 6.7 |

Two of the last six had temporary logging, and they show no gain over the row before. In one of 4.5 s, the log showed the review ending about 2 s after the kill, and the timers firing then.
**The slow runs are not explained.** In the run of 11.0 s, and in runs without the index, the surviving witness stopped reading its peer for seconds while
2.3 million states were copied to it. A watchdog in the run of 12.4 s saw no long turn of the core at that time.

## Asking for lost states

That watchdog found another fault, which the released program has too. When the cluster restarted with a holder missing, 300 shards each asked
for 512 states at once, and again every 500 ms. Asker and holder stalled for seconds, the holder was declared down, and with the benchmark's timeout of
1 s its states were written off. Now the shards queue for each node, which is asked about 2,048 monitors at a time. A shard does not give up while it
waits its turn at a node that it has not tried, or whose last answer brought states.

In the simulator, a frame of questions shrank from 213 kB to under 64 KiB. The real runs don't yet show the gain. In two restarts with the queue, a node was
still declared down for up to 5 s, for a cause that we did not look for. Shards were still written off, now over 5 to 10 s as their turns came,
but earlier runs had already lost states on those disks. [Slow holders](slow-holders.md) has the sequel.
