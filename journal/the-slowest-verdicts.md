# Where the slowest verdicts wait

**Problem.** p99 was about 8 ms at 33,000 events/s and 15 to 45 ms at 100,000, with spikes of 35 to 80 ms that nobody had explained.

**Method.** A scratch build stamped every turn, rest, journal write, sync, checkpoint, collection and late start of the generator.
For each kind it counted the slowest 1% of verdicts that overlapped one (for the frequent kinds, one of over 1.2 ms), and
the same for 1% round the median. Five nodes on 16 cores of an otherwise idle virtual machine, 4 to 6 s a run.

| overlapped, slowest / median verdicts | 33,000/s | 100,000/s |
|---|---|---|
| a checkpoint | 42% / 4% | 100% / 7% |
| the last 4 ms of a collection | 32% / 1% | 80% / 2% |
| a long read of the sockets | 18% / 0% | 100% / 34% |
| a long `fdatasync` | 42% / 3% | 88% / 29% |
| a long tick | 3% / 0% | 0% / 0% |
| making a journal segment | 1% / 3% | 0% / 6% |

At 33,000/s the median was two thirds of the p99, so the tail was not the problem. At 100,000/s a loop is busy for 60 to 70% of its
time, and whatever slows it for a moment leaves a queue.

## The pace

A verdict crosses about eight turns. Through the library at 33,000 events/s, single runs from five sittings and several builds:

| least time between turns | p50, ms | p99, ms | nodes' µs an event | syncs a second |
|---|---|---|---|---|
| 600 µs | 5.8, 5.2 | 8.5, 7.9 | 90, 85 | 1,380 |
| 400 | 4.7 | 6.9 | 99 | 1,890 |
| 300 | 4.2, 4.2 | 6.6, 6.3 | 103, 103 | 2,200 |
| **250** | 4.2, 3.5, 3.6 | 7.2, 5.8, 5.7 | 113, 108, 110 | 2,300 |
| 200 | 3.6 | 6.8 | 112 | 2,320 |
| 120; 100 | 2.8; 3.3 | 4.9; 5.5 | 118; 123 | 2,450 |
| none | 2.9 | 8.4 | 132 | 2,140 |
| 130, with at most one sync in 600 µs | 3.1, 3.1, 3.2 | 5.3, 5.7, 5.3 | 114, 114, 116 | 1,340 |

**It is a trade after all.** [The first measurement](one-thread-reads-the-sockets.md), on 8 cores, had the rest improve the tail.
With cores to spare only a short rest does. We chose 250 µs because time to a verdict comes first. It costs 15% of the events per CPU-second.
We had expected the extra syncs to be most of that cost, but pacing them apart from turns gave a point on the same curve, and was dropped.

Weighed on paper: hurrying only the turns that carry a trigger. Triggers are so common that nearly every turn would hurry.

## The pace on a real network

On 25 two-core machines at 33,000 events/s, a pace of 250 µs gave a p99 of 50 ms, nine times one machine's. The machines' TCP counters showed 650,000 to
780,000 segments a second at 33,000, 100,000 and 327,000 events/s alike: the network, a tunnel, was at its limit of packets, and queues did the batching.

| pace | p99 there, ms | on one machine at 33,000/s | at 100,000/s |
|---|---|---|---|
| 250 µs | 49, 50, 51, 55 | 5.5, 5.7, 5.6, 5.6, 5.6, 5.9 | 14.4, 14.7, 16.2, 12.9, 12.5, 18.9 |
| 1.5 ms; 3 ms | 37; 37 | | |
| a tenth of the median commit | not run | 6.0, 6.0, 6.0 | 17.8, 18.7, 16.8 |
| **250 µs, and a sixth of what the median commit takes beyond 5 ms** | 43, 38, 41 | 5.3, 5.6, 5.6 | 13.5, 14.6, 15.7 |

No fixed pace suits both, so it follows the commits. A plain tenth fed on itself on one machine, since a longer pace makes longer commits.
The median is a running estimate that moves one step for each commit, so a failover's few late answers don't slow the other keys.

A wrong reading: 100,000 events/s through 1,000 clients first gave a median of 284 ms there, and we blamed the pace. With the same events batched for each
machine it was 41 to 44 ms at any pace from 0.25 to 5 ms (p99 91, 87, 71). The one load machine had run out of packets.

## The tail at 100,000 events/s

One run each, at a pace of 200 µs. The unchanged build gave 12.4 and 14.2 ms.

| change | p99, ms |
|---|---|
| no checkpoint (a 200 MiB cache) | 10.1 |
| `GOGC=100`, at 155 MiB a node | 10.5 |
| no writes to the trace log | 11.1 |
| background writes in pieces of 64 KiB; with rests; whole, with rests | 13.7; 13.5; 13.9 |
| six processors | 13.6 |

No one cause is worth more than about 3 ms, and the first two are bought with memory. These showed no gain in three runs each, and were dropped:

- Checkpoints at a random phase, since the five nodes take theirs together: 12.2, 18.8, 17.0 against 17.0, 12.8, 17.0.
- A short scheduler slice (`sched_setattr`), so that a waking loop need not wait for a background thread: 16.7, 17.7, 20.6.
- Delayed TCP acknowledgements on streams, which were 8% of the long turns: about 2% of the CPU at best.
- A 20 MiB cache, on a noisy host.

Kept, though no run could tell them from noise: eviction at two entries a write in place of eight (it had been 14% of the long turns' profile), and waking
a subscriber through a pipe (a node's naps to steal a goroutine fell from 227 to 23 a second, and its futex waits from 761 to 437).

## The spikes

Two causes were found, and neither is in the node.

- **The host withholds processors.** In three identical rounds the virtual processors waited 1, 40 and 167 s in all, and p99 at 100,000/s was 15, 34 and 74 ms.
  Syncs went from 0.44 to 1.25 ms.
- **A loop lands on the core that takes the disk's interrupts.** In a run with a p99 of 73 ms, 30% of the long turns' samples were in soft interrupts, most of them the disk's.
  With that core left out of `taskset` it was 6%, and p99 was 31 ms. Both were single runs on a busy machine.

## Low rates: no gain

At 250 events/s a node the profile is flat: socket writes 13%, the journal's write and sync 18%, waits in `epoll` 7%, and hand-offs about 11%.
Nothing was changed. Weighed on paper:

- Submitting the journal's write from the loop (AIO or `io_uring`). As we understand ext4, it updates the file's time in the caller, and AIO
  also waits there for a frozen file system, so a stuck disk could stop the loop. Forcing a kernel worker brings the hand-off back.
- Syncing on the loop, with another goroutine to take the loop over from a stuck disk. It saves two sleeps a sync, but no turn is then shorter than a sync.
- One `O_DSYNC` write. It [had gained nothing](journal-on-disk.md), and this disk has no forced writes, so it would still wait twice.

## Result

Alternately with `2a34841`, three runs each. The later build also has that hour's changes to the library and to overload.

| | before | after |
|---|---|---|
| p99 at 33,000/s, library, ms | 8.1, 8.0, 8.4 | 5.5, 5.3, 6.1 |
| HTTP | 7.6, 7.8, 7.7 | 5.5, 5.7, 5.8 |
| p99 at 100,000/s, library | 14.7, 17.1, 13.9 | 17.6, 15.1, 12.6 |
| HTTP | 13.1, 13.8, 13.8 | 10.2, 9.8, 11.0 |
| events per CPU-second at 33,000/s, library | 7,660, 8,020, 7,730 | 6,540, 6,720, 6,420 |
| HTTP ([small posts](small-posts.md)) | 5,900, 5,910, 6,020 | 6,660, 6,340, 6,240 |
| memory at 33,000/s, HTTP, MiB | 97, 101, 95 | 104, 100, 106 |
| p99 at 1,250/s on five cores | 4.9, 5.0, 5.2 | 2.4, 2.7, 3.0 |
| a node's cores there | 0.16, 0.16, 0.19 | 0.17, 0.18, 0.19 |
