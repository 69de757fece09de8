# Verdicts go first

**Problem.** After the quorum, the p99 to a verdict on five nodes was worse than at `fd5eef8`. The aim was 0.6 times that release's, and no worse than `bench/collector`.
**Both aims are missed.** At 33,000 events/s the p99 is now 0.8 times the release's and the median 0.7 times. At 100,000 the p99 is no better than the release's, and varies more.

**Method.** `bench/onemachine` ran on 16 cores of a fresh AMD EPYC virtual machine, with windows of 2.5 or 3 s. Each table is from one machine, so compare only within it.
Single runs of one binary differ by about 0.5 ms at 33,000/s. A scratch build stamped each verdict's stages, and every iteration, sync, tick, checkpoint and collection. Times are in ms.

## What the slowest verdicts waited for

Single runs before any change. Cells are the mean for verdicts round the median / round the p99.

| stage | 10,000/s | 33,000/s | 100,000/s |
|---|---|---|---|
| generator late | 0.16 / 0.20 | 0.19 / 0.28 | 0.22 / 0.42 |
| library to host | 0.38 / 0.51 | 0.49 / 0.69 | 0.92 / 3.83 |
| fetch and fold | 0.36 / 0.67 | 0.19 / 0.86 | 0.73 / 4.60 |
| to the home | 0.21 / 0.41 | 0.26 / 0.50 | 0.61 / 3.23 |
| entry, syncs and answers | 1.42 / 1.90 | 1.83 / 2.84 | 3.49 / 11.97 |
| to the feed | 0.23 / 0.42 | 0.32 / 0.57 | 0.76 / 3.35 |
| to the subscriber | 0.26 / 0.52 | 0.39 / 0.65 | 0.77 / 2.17 |
| p50 / p99 | 3.0 / 4.6 | 3.7 / 6.4 | 7.5 / 29 |

- **We expected the disk, and it was the loops.** With no rest and the data in memory, the p99 was 5.5 against 6.4 at 33,000/s, and no better at 100,000.
- **At 100,000/s a loop works 85% of the time.** A quarter of that is the clients' streams. Any disturbance leaves a queue, and a checkpoint overlapped about three quarters of the slowest verdicts in many runs.
- **At 33,000/s much of the tail is the kernel's scheduler.** The nodes' threads waited for a core 35 to 50% as long as they ran, even with 31 cores to choose from.
  With the nodes in `SCHED_FIFO` that was 1.5%, and the stages from host to feed summed to 1.5 ms for the slowest verdicts, in place of 3.8. The load's own threads then waited instead.
  This machine's kernel seems to pack threads onto few processors, so others may differ.

## What was kept

| change | its own gain |
|---|---|
| Followers apply 32 shards an iteration, and not all at the tick; the tick prefetches | A tick went from 0.55 to 0.25 ms at 33,000/s, and from 1.08 to 0.30 at 100,000. No run could tell its effect on the p99 from noise. |
| No rest between iterations. Urgent frames and records go at once, and the others gather for 0.5 ms | p50 3.25 to 2.43, p99 5.66 to 4.83, for 110 µs an event against 108. Dropping the rest alone had cost 128 against 112, for no better a p99. |
| The loop's own thread syncs on a busy node too, and its partner takes the loop | p99 5.03, 5.33, 4.66 to 4.51, 4.32, 4.21, at the same CPU. On another machine the p99 was 4.8 to 5.3, so the gain may be smaller. |
| A rest of 0.2 ms while the loop works 70% of the time | With a fixed 0.15 ms at 100,000/s, p99 16, 17, 33 to 12, 15, 17. |
| A thread for the streams under that strain | At 100,000/s, p99 15.1, 11.4, 74.8, 15.3, 14.1, 12.2 to 16.2, 9.3, 11.1, 9.6, 10.5, 9.6, for 65 µs an event against 54. |

The streams' thread cost 16 to 21% more CPU at 33,000/s for no clear gain, and about a tenth more at full speed. So it runs only under strain, and only while commits are quick.
Its sockets are in an epoll set of their own, which the loop's set watches meanwhile, so moving them takes one system call.

Urgency is marked where a verdict is known or likely, and everything else gathers by default. A missing mark thus costs about what the old rest did.
A quiet leader marks all its entries, or it would take a busy member for late. With one node stuttering, the p99 was 7.0, 8.9, 7.4 against 7.4, 7.5, 6.7 before.

## What failed, or was not worth it

| try | result |
|---|---|
| Gathering for 1 or 2 ms | 4% and 8% less CPU at the same p99. Not taken: every acknowledgement waits through five or more of these, and the limits for lateness follow them. |
| A rest of 0.12 ms at any load | 5% less CPU and 0.25 ms on the median. With syncs on the loop's thread, a rest of 0.1 ms also added 0.3 ms to the p99. |
| A short scheduler slice for the syncer; for all threads | p99 7.3 against 6.4, with an `eventfd` for its bell; 6.5 against 5.2. |
| `SCHED_BATCH`; nice -10 | 4.2 and 4.8 against 5.2, in single runs. Not taken: the first would wait behind a busy neighbour, and the second needs privileges. |
| A long slice, or `SCHED_IDLE`, for the checkpoint's thread | p99 15.5, 10.4, 9.6 and 29.9, 11.5, 10.2 against 9.8, 10.6, 11.8. |
| No trace log and `GOGC=100`, at 100,000/s | 33 against 25. The loop was the limit. |

Weighed on paper only: two syncs in flight, which breaks the rule that tells a torn tail from damage, and writing verdicts to a subscriber from the loop, which would save about 0.1 ms.

## Result

`fd5eef8` and `fdbf287`, alternately, three runs each. The later one has other changes too. No verdict was bad.

| workload | p50, old / new | p99, old | p99, new | µs an event, old / new |
|---|---|---|---|---|
| library, 33,000/s | 3.5 / 2.5 | 5.5, 5.4, 6.0 | 4.5, 4.5, 4.7 | 95 / 110 |
| library, 100,000/s | 5.1 / 4.8 | 10.5, 11.0, 17.0 | 10.9, 26.1, 13.2 | 48 / 64 |
| HTTP, 33,000/s | 3.8 / 3.1 | 5.7, 5.9, 5.7 | 5.4, 5.4, 5.6 | 112 / 115 |
| hops that go onward | 3.6 / 2.8 | 5.4, 5.4, 5.7 | 5.2, 4.8, 5.3 | 94 / 110 |
| most events decide | 3.9 / 4.2 | 9.4, 8.2, 8.8 | 8.3, 8.7, 9.0 | 132 / 162 |

After these runs, a strained loop went back to leaving its syncs to the WAL's goroutine. At full speed the library had reached 224,000, 261,000 and 216,000 events/s against the release's 263,000, 272,000 and 246,000.
Staying on one thread was quicker in all six pairs, by 0 to 16%, and took about 5% less CPU. Three of those pairs also differed in having no thread for the streams.
Through HTTP at full speed, on 10 shared cores, an event took 23.0, 23.1 and 21.7 µs before these changes, 27.0, 26.0 and 25.7 with syncs always on the loop's thread, and 23.1, 24.6 and 22.1 after this.
At 100,000/s earlier runs had shown no clear difference between the two ways: p99 9.1, 11.6, 60 with syncs on the loop's thread, and 12.1, 11.9, 22 without.

Where most events decide, nothing can go first, and the change buys nothing. Before it that workload cost 146 µs an event, on another machine.
In `bench/collector`, rove's p99 was 4.3, 4.4 and 5.1, and that of the collector that copies events 3.2, 3.3 and 3.9.

**The bad runs at 100,000/s look like storms of takeovers.** The two bad runs of twelve, at 16 and 75 ms, had 630 and 734 elections in 3 s, where the other stamped runs had 90 or none.
With the limits for lateness fixed at 40 and 60 ms, twelve runs had no such outlier. That is the next thing to mend.

`bench/collector` is no longer in the tree. Commit `528fe4b7` has it.
