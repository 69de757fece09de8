# Five nodes after the rings, beside `5a0151f3`

Rings, ages, new identities and settling doubt changed the path of every event, and the work on peaks changed failover. This entry says what they did to the figures, before any work on cost.

The builds ran alternately on an idle machine with 32 cores, three times each, with `bench/onemachine --short --duration 6s`. Every verdict was checked.

| | `5a0151f3` | `c932219c` |
|---|---|---|
| `stream-full`, thousand events/s | 560, 624, 640 | 677, 684, 650 |
| `client-full`, thousand events/s | 246, 296, 306 | 286, 286, 288 |
| p99 at 33,000 events/s, ms | 10, 8.3, 8.0 | 8.2, 8.0, 7.3 |
| a node's memory, MiB | 170 to 184 | 200 to 227 |

We claim no gain in throughput, since nothing aimed at one. The memory follows the new default of 256 MiB.

| the slowest verdict at 33,000 events/s, ms | `5a0151f3` | `a8956491` |
|---|---|---|
| a node is killed | 148, 90, 94 | 63, 62, 62 |
| a node is paused | 304, 376, 383 | 68, 68, 64 |
| a node is cut off | 386, 304, 315 | 67, 101, 68 |

A run between the two builds had waits of 4 to 9 s under the same faults. Each Go client that lost its node searched all rings for dead ones, so a thousand clients did quadratic work. `6c977665` lets one search at a time.

## After the beat and rounds

[The manual](../docs/operating/performance.md) has `75263b77` beside `5a0151f3`. Against `a8956491` above, the longest wait after a pause or a cut rose from about 68 ms to about 190, which is more than one beat explains. We did not trace that.

The same runs had `flood` for 10 s, which is too short for its late sender to start. Capacity was 35,000, 34,000 and 35,000 events/s before, and 46,000, 47,000 and 44,000 after. Of that, 69, 86 and 75% was carried, and then 80, 81 and 75%.
The bystander's p99 was 216, 257 and 211 ms, and then 237, 127 and 269.
