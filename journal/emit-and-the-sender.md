# Emit and the sender

**Problem.** `Emit` should take under 1 µs at the median and under 1 ms at the 99.99th percentile, whatever the node does.
An idle client should cost nothing, and one stalled key must not hold up the rest.

**The buffer** (weighed on paper). A ring of bytes is the cheapest to append to, but it frees memory in order, so one
stalled event pins all that follow, and an idle client keeps its ring. Chosen: one item for each event, from pools by size that all
clients share. 1,000 idle clients take 14 KB each, stacks included, and 3.4 ms of CPU in 5 s together.

**Waking the sender.** The first event of a batch sets a timer on which the sender already waits, so a batch costs one wake-up
to write and one to read. The guess that a 300 µs linger costs 300 µs was wrong. A lone event's median acknowledgement
took 2.8–2.9 ms with it and 1.8 ms without, as expected if an idle Go process rounds short timers up to the millisecond of `epoll_wait`.
[The wait now adapts](filling-a-batch.md).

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

Both misses stood. The collector was the suspect for the tail, and turning it off did not help. What remains is untested: the 99.99th
percentile is 20 calls here, so one holder of the lock that loses its core for a millisecond, with 63 goroutines behind it, decides the figure.

## Memory in order

**Problem.** The median stayed at 1.0 to 1.6 µs. We took that for work, and removed some: attributes are encoded straight into the item, and a
flow overwrites its own clock instead of allocating one. With the node up, the median hardly moved (1.82 and 1.58 µs before, 1.54 and 1.61 after).
Samples by `perf` then put most of `Emit`'s time at the first touch of the item, and at the lock, which waits for the stores into it.
An item from the pools was last touched by the sender, on another core, and lies anywhere.

Two throwaway builds, with no safe reuse, showed what was to be had. One goroutine, the node up, three runs each, in turn:

| items come from | p50, µs |
|---|---|
| the pools | 1.69, 1.40, 0.93 |
| one ring, in order | 0.94, 0.70, 0.76 |
| the ring, with a prefetch instruction for the next item | 0.65, 0.59, 0.58 |

So the ring that was turned down on paper was right about speed. What was chosen keeps its order without its faults: a client with 32 or more
unfinished events cuts items from slabs of 32 KiB, and a slab is used again when its last item ends. A stalled event pins one slab.
Slabs may take an eighth of `BufferBytes`, and past that the pools serve, so nothing has to be moved. An idle client keeps none.
The prefetch needs assembly in a library that others import, and was left out.

`GOMAXPROCS=2 bench/emit -for 2s`, three runs each, in turn, on six cores shared with the nodes, at a load average of 13 to 25 on 32:

| node | goroutines | p50 before, µs | after | p99.99 before, ms | after |
|---|---|---|---|---|---|
| up | 1 | 1.58, 1.41, 0.85 | 0.89, 0.96, 0.75 | 0.30, 0.27, 0.17 | 0.14, 0.14, 0.16 |
| frozen | 1 | 1.13, 1.11, 1.11 | 0.84, 0.91, 0.91 | 0.16, 0.14, 0.23 | 0.19, 0.20, 0.18 |
| dead | 1 | 1.10, 1.18, 1.20 | 0.91, 0.71, 0.96 | 0.06, 0.11, 0.11 | 0.06, 0.16, 0.07 |
| up | 64 | 1.79, 1.71, 1.60 | 1.34, 1.11, 1.41 | 1.74, 0.44, 0.49 | 0.72, 0.56, 1.40 |
| frozen | 64 | 1.61, 1.57, 1.70 | 1.05, 1.51, 1.48 | 1.42, 2.62, 3.80 | 0.50, 1.99, 0.71 |
| dead | 64 | 1.09, 1.58, 2.09 | 1.13, 1.06, 1.89 | 0.15, 0.71, 2.00 | 0.27, 0.44, 0.43 |

One goroutine now meets both targets, though two earlier runs had medians of up to 1.10 µs. With 64 the median still misses, and the tail did in two runs of nine.
They all wake at the same moment, so both processors fight for the lock, and a new key's cache miss happens under it.
The sender now spins for that lock too. Spinning 40 times as long made the tail worse (0.3 to 8.2 ms, against 0.8 to 3.4), and doing so only
while nobody sleeps made no difference that we could see.

These figures are for a busy client. A lone `Emit` in an idle process, every 10 ms, took 62 to 68 µs, with or without a linger.
It has to wake a thread for the sender, and all its memory is cold.

## No shared lock

**Problem.** With 64 goroutines the 99.99th percentile still passed 1 ms in some runs, and we had blamed the machine. So `bench/emit` now times a control between the calls:
a microsecond of arithmetic, since an empty function would hardly ever be interrupted. Its p99.99 was 0.04 to 0.16 ms, so the tail was the library's.

In an execution trace, 255 of the 280 calls over 1 ms had slept on the client's lock. They came in clumps of up to 63, most at the start of a collection. Other calls had been
preempted under the lock, or had to assist the collector there, as when the key table grew. The collector is not the only cause: with it off, the p99.99 was still 0.7 to 0.9 ms.

Now the queue is an atomic stack that the sender reverses, the counts are atomic, and the key table has up to 16 stripes. A first version still took the lock for a drop, and had a clump of 65 in one
of six cases. So notices are queued without it too. The client now does use prefetch instructions, for the next item and for the key's slot. Without the second, `BenchmarkColdKeys` took 1.43 to 1.64 µs, and with it 1.22 to 1.49.

`GOMAXPROCS=2 bench/emit -for 2s`, 64 goroutines, three runs each, in turn:

| node | p50 before, µs | after | p99.99 before, ms | after |
|---|---|---|---|---|
| up | 1.38, 1.52, 1.54 | 1.26, 1.25, 0.93 | 0.41, 0.48, 0.52 | 0.12, 0.19, 0.16 |
| frozen | 1.92, 1.34, 1.78 | 1.74, 1.58, 1.22 | 1.52, 0.75, 1.61 | 0.22, 0.70, 0.21 |
| dead | 1.33, 1.26, 1.64 | 1.37, 0.98, 0.98 | 0.69, 0.82, 0.59 | 0.14, 0.06, 0.23 |

Of 900,000 calls, those over 1 ms fell from 55 to 7, and the control had 3 and 2. One goroutine's median is 0.70 to 1.00 µs. With 64 the median still missed.
At full speed the sender costs no less than before, and perhaps 3% more.

## No allocation

**Problem.** The misses that remained were with the node frozen or dead. `Emit` then allocated two objects for each event, since slabs served only an eighth
of the buffer, and so could be made to assist the collector. It encoded events that it then dropped, and took the client's lock for the drop filters.

| change | price |
|---|---|
| Slabs of three shapes serve the whole buffer, and the notices. Only their *unused* part is held to an eighth. An event that must be sent again moves out of its slab. | If a part of a full buffer stalls, memory can double until it has moved. |
| Room is reserved before the attributes are encoded. | An event whose escapes pass the guess is copied again. |
| The filters are set with atomic operations. | |
| A token that names one event lies in its value. | A `Token` is larger to copy. |
| While events come often, the sender sets its own timer, so `Emit` need not wake a thread. | A look that finds nothing, for at most every two events. |

They were measured only together. `GOMAXPROCS=2 bench/emit -for 1500ms`, three runs each, in turn, on six cores shared with the nodes, at a load average of about 20 on 32:

| node | goroutines | p50 in the third release, µs | now | p99.99 in the third release, ms | now | the control's, now |
|---|---|---|---|---|---|---|
| up | 1 | 0.66, 0.58, 0.63 | 0.52, 0.56, 0.62 | 0.20, 0.64, 0.67 | 0.70, 0.52, 0.50 | 0.52, 0.46, 0.38 |
| frozen | 1 | 0.74, 0.71, 0.74 | 0.50, 0.43, 0.53 | 0.11, 0.27, 0.27 | 0.31, 0.18, 0.20 | 0.22, 0.08, 0.11 |
| dead | 1 | 0.65, 0.69, 0.84 | 0.36, 0.44, 0.53 | 0.06, 0.23, 0.26 | 0.19, 0.16, 0.27 | 0.15, 0.14, 0.23 |
| up | 64 | 1.15, 0.64, 0.80 | 0.58, 0.83, 0.86 | 0.25, 1.82, 0.97 | 0.91, **1.12**, 0.60 | 0.87, 0.63, 0.49 |
| frozen | 64 | 0.81, 0.86, 1.17 | 0.69, 0.82, 0.87 | 0.12, 0.87, 1.55 | 0.54, 0.32, 0.45 | 0.29, 0.09, 0.14 |
| dead | 64 | 0.86, 0.80, 1.05 | 0.72, 0.67, 0.55 | 0.29, 0.32, 0.25 | 0.45, 0.28, 0.45 | 0.12, 0.12, 0.15 |

Two more series ran at load averages of 30 to 85. Of all 54 runs, the median reached 1 µs in three, against nine before, and the tail passed 1 ms in three, against nine.
**So 64 goroutines still miss at times**, with at worst 1.05 µs and 1.8 ms. In those three runs the control's tail was about 0.6 ms, and that percentile is only six or seven calls.
Importing a token, emitting and exporting (`BenchmarkMessage`) allocates 6 times in place of 13. `Emit` still allocates for a new flow.

When the sender sets its own timer, it looks again after a whole gap between batches, even if it has just found nothing. We tried looking every 300 µs instead, against a stand-in
that answers after 8 ms. Events reached it after 1.26 ms in place of 1.29 at 1,500 a second, and no sooner at 400 or 6,000. It was dropped.

## Where the sending process's time goes

`onemachine client-full --one-rule --processes 40 --window 8192`, as shares of one profile each:

| part | before | after |
|---|---|---|
| `EmitAfter` | 27% | 34% |
| of that, the key table | 9% | 12% |
| of that, attributes and their item | not seen apart | 5% |
| of that, tokens in and out | 4% | 6% |
| the sender, with its writes | 21% | 14% |
| reading answers | 12% | 12% |
| the scheduler, and the garbage collector | 5% and 4% | 6% and 2% |
| the subscriber | 1% | 1% |
| the generator, and its store of tokens | 29% | 30% |
| µs an event, in three other runs, in turn | 9.5, 8.8, 8.8 | 7.2, 7.9, 7.3 |

Nearly all but the writes is cache misses: the nodes share the cores. Beside the slabs and the pacing, answers now fetch 32 keys' states
at once, and the generator keeps a parcel in one piece. The nodes took 19 to 21 µs in these runs, so events per CPU-second moved little:
34,000, 36,800 and 37,200 before, and 39,700, 36,000 and 37,300 after. A library that cost nothing would not reach 68,000.

The benchmark subtracts what the generator takes when it runs alone, 0.6 to 1.0 µs. Beside the nodes it takes about 2.3, so the figure is
about 6% too low. We left that as it is, since only a profile can tell the parts apart. The load also passes tokens as values, where
services would export and import text.

## Slow nodes

Does leaving a silent node after a second feed an overload? With 1,000 clients, once the nodes [took streams in turns](overload.md):

| nodes' cores, and the load | streams left as silent | events sent again |
|---|---|---|
| three, shared with the load; 150,000 events/s | 0 | 0 |
| two; 150,000 events/s for 5 s | 9 | 263 |
| one; 100,000 events/s for 3 s, five runs | 2,742, 411, 2,267, 762, 102 | 167,000, 53,000, 145,000, 48,000, 9,000 |

All these runs ended with every verdict right. We built a patience of twice the recent time to an answer, which a silence also raised.
On one core it sent 51,000, 34,000 and 26,000 events again, in turn with the last three runs above, and the p99 was 12 to 15 s against 15 to 16.
In a run that we traced, 96% of the streams that were left had never had an answer, so there was nothing to learn from. It was dropped:
the gain is within the noise, and a node that slows down before it dies would be left later.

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

## Each special mechanism alone

**Problem.** The hash table, the prefetch instructions, the slabs and the spinning lock had been measured only as they were added, mostly together, and
mostly by `Emit`'s median. Users notice calls over 1 ms and the CPU of their service. The prefetch also put assembly into every program that links the client.

Each was taken out by itself. `GOMAXPROCS=2 bench/emit -for 2s`, four times each in turn, which is 2.4 million calls over the six cases. The machine was shared, at
a load average of 28 to 56 on 32 cores. CPU is the whole process's with the node up and 64 goroutines, so it includes the control and the pacing.

| build | median p50, µs | calls over 1 ms | the control's | CPU an event, µs | `BenchmarkColdKeys`, µs |
|---|---|---|---|---|---|
| with all four | 0.86 | 73 | 24 | 7.8 | 0.92-1.14 |
| no prefetch | 0.93 | 70 | 14 | 8.1 | 0.74-1.31 |
| Go's map for the table | 0.93 | 57 | 25 | 8.2 | 1.64-1.91 |
| a plain mutex | 0.93 | 118 | 25 | 7.7 | 0.89-1.50 |
| no slabs | 1.14 | 93 | 38 | 9.2 | 1.27-1.34 |
| none of the four | 1.11 | 124 | 35 | 8.7 | 1.64-2.05 |

Runs in turn met different loads, so five builds then ran at the same moment, ten times, for 6 million calls each. The load average was 32 to 87.

| build | median p50, µs | calls over 1 ms | the control's | CPU an event, µs |
|---|---|---|---|---|
| with all four | 0.74 | 917 | 541 | 5.3 |
| **no prefetch, and Go's map (chosen)** | 0.73 | 939 | 524 | 5.5 |
| that, with a plain mutex | 0.75 | 1,207 | 632 | 5.5 |
| that, with no slabs instead | 0.89 | 1,743 | 588 | 6.2 |
| none of the four | 0.90 | 1,646 | 596 | 5.9 |

The table and the prefetch were deleted; `fd5eef8` has them, in `client/states.go`. The price is about 0.7 µs an event when the keys' states are cold, and about 0.2 µs otherwise.
We expected the slabs to go too, as serving only the median. But without them calls over 1 ms nearly doubled in the second series, probably because a backlog then allocates for each event. They stay.
So does the spinning lock, on weaker evidence: it had fewer slow calls in both series, but made no difference without the slabs.
No run was on a quiet machine, and in the second series even the control's p99.99 passed 1 ms in 18 runs of 60, so these figures rank the builds and do not show the target met.

## A large shared flow

**Problem.** `Absorb` and `Export` worked on the whole token under the flow's lock. With 9,000 keys, 4 to 6% of another goroutine's calls of `Emit` waited over 1 ms.

Joining outside the lock and trying again after a conflict was weighed on paper: a busy emitter would starve the join, and `Emit` would still copy the token after each
snapshot. Chosen: the token is immutable, and beside one of more than eight keys `Emit` writes to a small map, which the next update merges outside the lock. An entry written during
an update is joined with the new token when it is read, so no edge is lost. In 5,000 calls beside a goroutine that absorbed 9,000 keys every 10 ms, 8 took over 1 ms, and 5 did with separate flows.

## One URL

A client with one URL never left a node that answered "retry", since it had nowhere else to go. Behind a load balancer it has. It now dials again after 2 s with no acknowledgement.
That is twice what one of several nodes gets, because a new stream may reach the same overloaded node and sends the window again. The figure was not tuned.
