# Emit and the sender

**Problem.** `Emit` should take under 1 µs at the median and under 1 ms at the 99.99th percentile, whatever the node does.
An idle client should cost nothing, and one stalled key must not hold up the rest.

**The buffer** (weighed on paper). A ring of bytes is the cheapest to append to, but it frees memory in order, so one
stalled event pins all that follow, and an idle client keeps its ring. Chosen: one item for each event, from pools by size that all
clients share. 1,000 idle clients take 14 KB each, stacks included, and 3.4 ms of CPU in 5 s together.

**Waking the sender.** The first event of a batch sets a timer on which the sender already waits, so a batch costs one wake-up
to write and one to read. The guess that a 300 µs linger costs 300 µs was wrong. A lone event's median acknowledgement
took 2.8–2.9 ms with it and 1.8 ms without, as expected if an idle Go process rounds short timers up to the millisecond of `epoll_wait`.

**The lock.** One mutex covers the key table and the queue; attributes are encoded outside it. With 64 goroutines on two
cores, the 99th percentile was 177–455 µs, and the mutex profile showed `Emit` waiting for `Emit`. Go's mutex does not spin
while other goroutines are runnable, and a sleeper then waits behind them all. A few microseconds of `TryLock` first
brought it to 10–99 µs. Sharding was not tried: it would make idle clients larger.

**Telling a dead node from a slow one.** Pings were planned and dropped before they were built: a node that is cut off from its
peers answers them. The client leaves a node that has acknowledged nothing for a second, and doubles that after each
fruitless round, so that a slow cluster is still used. A first rule also ended any stream with an item older than 5 s.
Reading the node's backpressure showed that this would resend whole windows to a node that is merely overloaded. The rule is now
that the *oldest* item has not changed for 5 s.

**Counting drops once.** A count that sits in a frozen node's socket is read when the node thaws, after the client has sent it
elsewhere. A running total for each process would fix that on one node, but not across two. So a count is sent only
just after an acknowledgement. A break at that very moment can still count it twice.

**Figures.** `GOMAXPROCS=2 go run ./bench/emit -for 6s`: 50,000 events/s of about 600 bytes, four for each key, and a real three-node cluster.
The machine was shared, with a load average of 30 to 50 on 32 virtual cores. Each time includes 34 ns of reading the clock.

| node | goroutines | p50 | p99 | p99.99 | max |
|---|---|---|---|---|---|
| up | 1 | 1.18 µs | 14 µs | 0.14 ms | 2.7 ms |
| up | 64 | 1.57 µs | 19 µs | 0.75 ms | 1.9 ms |
| frozen, overflowing | 1 | 0.99 µs | 18 µs | 0.35 ms | 0.9 ms |
| frozen, overflowing | 64 | 2.19 µs | 72 µs | 1.16 ms | 3.4 ms |
| dead, overflowing | 1 | 1.00 µs | 15 µs | 0.12 ms | 1.0 ms |
| dead, overflowing | 64 | 2.10 µs | 66 µs | 1.75 ms | 3.9 ms |

The median misses its target here, and so does the tail with 64 goroutines: over four runs its p99.99 ranged from 0.4 to 2.0 ms.
No run was on a quiet machine. In a tight loop on one key, `Emit` takes 0.60 µs, a quarter of it in scanning a 450-byte string for escapes;
the rest of the median is probably cold caches. Saving one allocation in four, and moving the reading of the clock to the sender,
changed less than the noise.
