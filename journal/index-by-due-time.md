# An index by due time

This replaces [finding-deadlines.md](finding-deadlines.md).

## The problem

With 10 million sleeping monitors on five nodes, `bb9736ec` fired deadlines over 49 s late after a restart, and 83 s late after a kill. A million that fell due together were 34 s late, and other keys waited 22 s.
The index was ordered by name, so a new home read every timed monitor. Two hours of timers lay in a map. And both holders read each due monitor on the loop.

## The roofline

A new home needs one seek for each shard. A deadline needs one read, one log entry on three machines, and three rows on each: the monitor, its verdict and its place in the index.
That is more than a birth, and five nodes take about 250,000 births a second. So a million deadlines need 4 s of a cluster that does nothing else. To have them in 5 s and leave other keys calm, a commit itself must get cheaper.

## The design

- A row is the deadline and the name. A witness never reads, so it can't know which row to delete. So each entry carries the old listing, in one byte if nothing changes. That makes the index exact, and the counts by version of the rules with it. The census and the search for unused versions no longer walk.
- The newest 2 KiB of each shard's rows stay with its saved fields. A deadline that is answered while it is there costs no row and no deletion.
- A home keeps the rows of the next 10 s, and remembers where they end. So only its first read passes over deleted rows, and all reads are on another goroutine.
- A home logs a state of up to 512 bytes whole when it fires, so the backup reads nothing.
- A follower applies an entry only once its base is in memory, unless it is 1 MiB or 100 tries behind. The simulator fails a read of a monitor that was not fetched, in a hop, a commit, a deadline or a follower's apply.
  It does not check elections, a leader's apply, lookups, pieces, earlier verdicts or the catalog, which can still wait for the disk.

## Measurements

Each figure is one run of `bench/soak` on 16 cores, with another cluster beside it on the same disk. A million deadlines fall due within a second, beside 3,000 events/s whose calm p99 is 8 to 15 ms. No verdict was wrong.

| build | nodes | million asleep | latest, s | other keys' p99, ms |
|---|---|---|---|---|
| the old timers, on the new tables | 5; 3 | 2 | 12.5; 16.5 | 3,604; 8,266 |
| the index, on one loop | 5; 3 | 2 | 8.1; 14.0 | 272; 355 |
| with lanes | 3 | 2 | 5.9 | 372 |
| with lanes | 5 | 10 | 10.1 | 3,205 |
| with lanes, and at most 512 uncommitted | 5 | 2 | 6.7 | 80 |

With 10 million, deadlines were 3.1 s late while all nodes restarted in turn, and 4.9 s after a kill. Another driver saw 2.1 and 6.1 s, the same as with 100,000. Those waits are the watermark's: 2 s for a restarted node's senders, and 6 s for a silent node.
A planned leave has neither. In the simulator its latest deadline was 0.2 s late among 5 nodes, and 0.7 s among 30.
Three nodes with a million monitors of `bb9736ec` had counted them all about 3 s after their start.

## What went wrong

- The first slices fetched 128 monitors for each millisecond that had passed ("Index the monitors by due time, and fire deadlines in slices"). Late slices then filled the store's queue, and on four cores other keys waited 42 s at the median.
  Fetching only twice the recent pace gave 37 ms, though with 400,000 deadlines and a third of the events.
- The bound on uncommitted entries grew with the time that a commit takes, for distant clusters. But the flood lengthens that time, so the bound fed itself: see the fourth row. It now goes by the least time since the flood began. The last row had no such factor at all. The final form was run only on four cores, where 400,000 on three nodes were 7.2 s late, and other keys had a p99 of 170 ms.
- Sweeps got fixed turns by cluster time, so that a new home would add none. A turn that fell in an outage was then skipped. A large shard now logs the end of each sweep.

## Not built

- **Expiry in the index.** Each ended monitor would need a row on three machines, and a random read. By computation, the hourly sweep costs about 1 µs an event at the default retention, and rows would cost 3 µs and 50 bytes a parcel. With a retention of 30 days the sweep would cost 18 µs, and rows would win.
  So the sweep still reads every monitor. So does a new home while its shard has a drop filter.
- **The verdict stored with its deadline.** It would be written again at each event. The home's read was 9% of the profile of a flood.
- **Pages of names with no deletions.** They would keep an expired key's name until its old deadline.
- **Fewer rounds while nothing is due.** Rounds are under 10 of the 119 packets a second that an idle node among five has, and a pause would need a way to wake all nodes.

## An idle node

It took 0.04 cores, with 100,000 monitors or 2 million. Visiting every seat 50 times a second was 45% of that, so a lane with no work now takes one tick in ten.
Every home with a deadline also saved the time four times a second. Now the voters take turns, 2.4 times a second each among five, and other nodes save it every 1.5 s. One voter at a time would do with 0.8, but would lose 0.75 s if two stayed down.
Together these took a node from 0.045 to 0.029 cores on a busy machine, in the 24 s after a fill. They were not measured apart, and the aim of 0.01 is missed.
