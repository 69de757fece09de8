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

## The key table

**Problem.** At full speed (`onemachine client-full`, 40 clients, 80,000 live keys) the library took about 5 µs an event. In its
profile the key table was 28% of that, and `write` 19%. Nearly all of the table's time was cache misses: the map's control word and
slot, the state behind a pointer, and the state's two neighbours in the list of least recent use.

The first step was to put the states in Go's map by value, and to replace the list with a ring in which keys that were used lately
get another lap. The guess was that the list was the cost. It gained nothing that could be told from noise: the map's own misses stayed,
and each change now needed a second lookup. A table with linear probing and the states in its slots has one miss. It is cut into parts that
grow one at a time, since moving all states at once would hold the lock for milliseconds.

Whole runs could not rank them: on the shared machine the same binary gave 5.2 and 8.5 µs an event for the load process. So they were timed
alternately, four times each, with `BenchmarkColdKeys`, which is an event's life without its sending:

| table | µs an event |
|---|---|
| Go's map of pointers, and a list | 1.66–1.75 |
| Go's map of values, and a ring | 1.49–1.88 |
| linear probing, and a ring (chosen) | 1.16–1.32 |

That is about 0.45 µs, or a tenth of the library's cost. The price is a rougher order of eviction: an idle key is kept for roughly between
half of `Keys` and all of `Keys` other keys.

**`Emit` itself.** Scanning for escapes 32 bytes at a time took a 450-byte string from 160 to 97 ns. Neither change shows in the median of
`bench/emit`, whose table is small and warm. These are runs of 4 s on two cores, at a load average of about 10:

| node | goroutines | p50 before | p50 after | p99.99 before | p99.99 after | p99.99 after, `GOGC=off` |
|---|---|---|---|---|---|---|
| up | 1 | 1.08 µs | 1.16 µs | 0.13 ms | 0.19 ms | 0.13 ms |
| up | 64 | 1.60 µs | 1.54 µs | 0.55 ms | 0.51 ms | 3.29 ms |
| frozen | 1 | 0.92 µs | 0.92 µs | 0.10 ms | 0.15 ms | 0.11 ms |
| frozen | 64 | 2.22 µs | 1.81 µs | 0.46 ms | 1.34 ms | 1.53 ms |
| dead | 1 | 0.91 µs | 0.94 µs | 0.10 ms | 0.09 ms | 0.11 ms |
| dead | 64 | 2.18 µs | 1.68 µs | 1.29 ms | 0.32 ms | 1.18 ms |

Both misses stand. The collector was the suspect for the tail, and turning it off did not help. What remains is untested: the 99.99th
percentile is 20 calls here, so one holder of the lock that loses its core for a millisecond, with 63 goroutines behind it, decides the figure.

## Giving up in time

A repeat that comes after `--retain` starts a new monitor, and can get a second verdict. `GiveUp` was a fixed hour, and the user had to
keep it below the cluster's setting. The node's hello now carries its retention. Capping `GiveUp` with it was weighed on paper, but that
would also drop events that waited out an outage and were never sent, which are no repeats. So the half of the retention counts from an event's
first sending. `rove emit` and `rove replay` read the same time from `/v1/cluster`.

## Answers that nobody waits for

With 1,000 processes at 33 events/s each, every event was answered by a write of its own, which woke its process. Reading
answers was a quarter of the load process's profile. But a service only waits for an answer in `Flush`.

A limit on how often the node writes would need no new frame, and would make each `Emit` and `Flush` in a loop take that long.
So the client says when it is patient: with no `Flush` waiting, no `OnAck`, and fewer than 32 events unanswered. The node then
gathers answers for 100 ms.

| five nodes and the load on 8 cores, two runs each | load process, µs an event | nodes |
|---|---|---|
| an answer for each frame | 70.0, 71.5 | 98.4, 101.4 |
| patient | 57.7, 56.7 | 99.9, 96.5 |

We expected the nodes to gain as much, since those writes were 13% of their profile. They gained nothing that we could measure.
Turning the sender's linger off, in the same setting, changed neither the median time to a verdict nor the CPU.
