# Yielding to live traffic

**Problem.** On a cluster with five million parcels, a restart by signal took the p99 from 16 ms to 148, though nothing was copied any more.
With a retention that all parcels were past, the p99 was 4.7 s.

**Method.** `bench/onemachine` on five nodes at 10,000 events/s, built without cgo, on 12 cores of a machine whose load average was 50 to 110.
The calm p99 varied from 13 to 230 ms between runs, so **the latencies here show only large effects**. A temporary probe therefore logged each turn's
CPU time on its own thread, and the collector's cycles. Those figures depend much less on the neighbours. Every figure is from one run.

## What held the node

| cause | how it showed |
|---|---|
| A tick spent its whole budget at once, and the budget counted steps, whose real cost varies tenfold. | After the restart, a well node had 24 to 48 turns of over 3 ms in each 2 s, up to 20 ms. In mass expiry they took up to 34 ms. |
| Without cgo, each block that Pebble reads is garbage, and `GOGC=15` collects every 6 MB. | 91% of all allocation, and 35 to 45 cycles a second, where a calm node has one or fewer. |
| A start read every monitor twice at full speed for the filter of absent keys, since the first filter was too small. | 2.1 GB of that garbage. |
| A new leader read nearly all of a shard three times: for deadlines, for unfinished monitors, and in a sweep. | `readMany` scanned past up to 1,024 monitors to reach the next wanted one. |
| Opening an iterator reads a block in each level. | Over 90% of the time in scans, once slices were short. |
| An erasure merged all files at full speed, on every node at once. | 37% of a node's CPU samples. |

Checkpoints were suspected too. Calm stretches with a checkpoint in them mostly had no turn over 3 ms.

## The changes

| change | gain by itself |
|---|---|
| Chores run in slices of about 1 ms by the clock, and rest three times as long (`shard/chores.go`). A takeover's sweep waits a minute. | Restart by signal: p99 2.4 times the calm one, from 9.2. Long turns in each 2 s fell from 24 to 48 to at most 17. `aged-expiry`: 772 ms from 4,682, but mostly since the work after the start was spread out, and little had expired. |
| A checkpoint records how many keys the filters hold, so one pass builds them. The pass rests while the WAL is in use. | With load, about 25 cycles a second in place of 35 to 45. |
| Unfinished monitors are reviewed only if states were ever given up, the shard was reset, or there is a drop filter. | A well node's long turns ended about 2 s after the other's restart. The p99 was 2.1 times the calm one, both before and after. |
| Fewer than 32 monitors are looked up, and a scan gives up after 160 useless steps. | Not isolated. An idle start's review took about as long as before. |
| The last six scans that stopped early keep their iterators for up to a second (`store/scans.go`), a home takes 16 steps in a row, and spans are pruned after a sweep. | In mass expiry, reads of Pebble, most of them one for each expiry, rose from 800 to 2,000 a second to 600 to 4,700. |
| Pebble's merges rest like the filter's pass, unless level 0 lags (`store/pace.go`). | Not isolated: it came in the same run as the last row. |
| A chunk for a witness counts the states that it skips, so it no longer reads up to 1 MiB at once. | Not measured. |
| Copied verdicts and finished monitors are marked as retired, so that they leave the cache before live ones. | Not measured. |

A slice reads the real clock, which a state machine otherwise never does. In the simulator it stands still, so the first slice of a tick spends the budgets, as before.
Moving scans to other goroutines would take them off the loop altogether. It was not built, since every walk would then have to check its findings against the cache and the tail.

## What was reached

The targets were a p99 of at most twice the calm one, at most 2 s under-replicated, and a wait of at most 1 s when both holders pause.
No verdict was wrong, missing or doubled in these runs, which had windows of 10 to 16 s and builds from along the way.

| case | p99 before, after, ms | slowest, ms | under-replicated, s | sent beyond the calm rate, MB |
|---|---|---|---|---|
| `aged-pause` | 43, 106 | 192 | 1.0 | 8 |
| `aged-restart`, two runs | 17, 37 and 13, 27 | 60 and 556 | 0.9 and 1.0 | 6 |
| `aged-signal`, two runs | 31, 73 and 41, 84 | 133 and 169 | 1.9 and 7.5 | 12 and 20 |
| `aged-holders` | 75, 194 | 298 | 2.1 for both | 13 |
| `aged-add`, two runs | 35, 95 and 22, 181 | 166 and 364 | 0 | 1,130 |
| `aged-retain`, two runs | 61, 325 and 33, 352 | 503 and 600 | 0 | |

The last build ran once more, for 12 s, when the machine had become nearly idle:

| case | p99 before, after, ms | slowest, ms | under-replicated, s | sent, MB | largest node, MiB |
|---|---|---|---|---|---|
| `aged-signal` | 13, 65 | 118 | 1.8 | 11 | 104 |
| `aged-pause` | 16, 40 | 83 | 1.1 | 9 | 104 |
| `aged-remove`, which took 34 s | 14, 78 | 527 | 0 | 821 | 108 |

In the removal the median was 30 ms, so a copy still slows most events, and we have not found out how. A receiver does not pace itself, which is the next thing to try.

So only what was missed is copied, but **no case was shown to stay within twice the calm p99**, and adding or removing a node and mass expiry were far from it.
Two other runs of `aged-holders` waited 11 and 19 s, while other work kept 7 and 8 of the 12 cores busy. We take that for starvation, and have not proved it.
All five nodes also shared one disk. While a node was added, one that copied nothing still had turns of up to 9 ms, perhaps for each new view.

The price is a slower copy: while it has traffic, a node sends about 4 to 6 MB/s, where its budget allows 25.

A witness that recovers states from an old disk still serves only once it has them all, and does not fetch live keys first.
Holders now keep their seats while they are away, and one that returns with its disk leads at once, so that case needs both holders to lose their current disks.

## Wrong guesses

- The benchmark took a cluster to be at rest once it sent nothing. Its nodes were still reading their tables, which spoiled the calm part. It now waits for their allocation to stop too.
- `aged-expiry` has no calm part, and its short runs ended before much had expired. `aged-retain` shortens the retention in the middle of a run.
- We thought that shorter slices were enough. They made the cost of opening a scan the larger part.
