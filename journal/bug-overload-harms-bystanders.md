# Overload's bystanders

Recorded by the project (R22, R41 and R52). Nothing was changed for them.

## A light sender gets no `inconclusive`

Five real nodes shared two cores of a busy machine. We measured their capacity for 8 s, and sixteen clients then emitted three times that for 60 s, and dropped most of it.
A light client sent 320 pairs under `within: 5s`, and a small post went out every 0.1 s.

| capacity, events/s | pairs satisfied | the light client's longest wait | small posts refused | acknowledged in the flood, events/s |
|---|---|---|---|---|
| 209,000 | 320 | 3.9 s | 0 of 172 | 29,000 |
| 241,000 | 320 | 4.2 s | 0 of 200 | 26,000 |
| 120,000 | 320 | 2.6 s | 0 of 213 | 44,000 |

The wait covers both events of a pair, and that client shared two cores with the flood's. `TestCrowdedKeyMovesInAnOverloadedCluster` passes.

**The last column is not explained.** The first two floods used the keys of the measurement again, and a profile had a quarter of its time in reads of cold monitors. The third had new keys, and still ran at 37% of a capacity
that was measured on an empty store. We did not separate the store's growth from the work that drop filters cause.

## A steady sender waits over 150 ms

**This is still open.** In `TestSteadySendersGoAheadOfAFlood` it goes ahead of the queue, but its commit takes as long as any other, and the limiter lets commits take about 200 ms. We shortened that target.

| `targetScale`, `longTarget` | median and longest wait | a flood at a round trip of 150 ms |
|---|---|---|
| 6 s, 200 ms, as now | 140, 296 ms | 713 events/s |
| 3 s, 100 ms | 85, 161 ms | not run |
| 2 s, 70 ms | 63, 108 ms | 148 events/s |

These are simulated, with one seed. The last row meets the aim, and the other tests of overload pass with it. But a host takes distance for a queue, so a distant cluster would carry a fifth as much, and we left it out.
A target that follows the commit time of a calm cluster might do both.
