# One thread reads the sockets

**Problem.** The first cluster that worked cost 141 µs of node CPU an event at 33,000 events/s, with a p99 of 18 ms,
while the fold costs half a microsecond. The profile was futexes, the scheduler's search for work, and socket calls.
Each frame woke the thread that Go keeps in its poller, ran a reader goroutine, and then woke the core's. Each turn of
the core had one or two inputs and ended in up to four writes.

All figures: five nodes and the load on one 8-core virtual machine, through the client library with 1,000 processes,
one 5 s run each. Two such machines were used, so trust only large differences.

**First try: fewer processors.**

| GOMAXPROCS | node µs an event | p50, ms | p99, ms |
|---|---|---|---|
| 8 | 141 | 7.0 | 18.2 |
| 4 | 138 | 5.5 | 12.6 |
| 2 | 130 | 5.5 | 15.5 |
| 1 | 86 | 14.2 | 59.5 |

One processor showed where the CPU went, and was no answer: the journal's sync, the collector and HTTP then wait
for each other.

**Second: an epoll set of our own.** Peer connections and client streams are taken out of Go's poller (the descriptor is
duplicated and the original closed). The core's goroutine waits on them, reads, folds and writes. TLS stays Go's: it
reads from a buffer that reports a temporary error when it is dry. A busy poller also sleeps between turns.

| least time between turns | node µs an event | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|
| none | 107 | 4.2 | 11.2 | 15.7 |
| 200 µs | 108 | 4.5 | 9.5 | 12.8 |
| 400 µs | 98 | 4.8 | 8.2 | 11.3 |
| 700 µs | 66 | 5.1 | 7.2 | 7.9 |

**A wrong guess.** We took the pause for a trade of latency against CPU. It costs under a millisecond at the median and
*improves* the tail. Our explanation, which we did not verify: a loopback write wakes its receiver on the writer's CPU,
where the two then queue, while a thread that wakes from its own timer stays where it was. We also expected the poller
alone to do most of the work; without the pause it saved only a quarter.

**Chosen:** the poller, a pause of 600 µs, and four processors. The pause applies only above 3,000 inputs a second. At
250 events/s a node it would add wake-ups and gather nothing. The pause was
[later cut to 250 µs](the-slowest-verdicts.md).

**Not tried.** Asynchronous disk I/O would save the syncer's thread, but moves its CPU to kernel workers, where a
process's figures no longer show it. Syncing on the core's own thread would make a slow disk stall every hop.

**Cost.** About 700 lines that stand in for the standard library. Nothing on that thread may block. Other systems than
Linux get `poll(2)`, which compiles and has not been run.
