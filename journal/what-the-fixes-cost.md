# What the fixes cost

We timed `160ee38` and the fixed code alternately, three runs each, on 16 cores of a machine that ran nothing else. [A later entry](figures-with-lanes-and-the-ferry.md#beside-the-previous-release) has the command and the runs at `f500719`. Nothing was tuned afterwards.

The difference is not the fixes' alone. The code also has the work on the tail that followed `160ee38`, which [was measured](figures-of-the-second-release.md) to cost 15% more CPU at 33,000 events/s and 30% at 100,000 than `fd5eef8`. We did not time the fixes one by one.

An earlier series, at `9f8329f`, had most of the fixes:

| | `160ee38` | `9f8329f` |
|---|---|---|
| p99 at 33,000 events/s, ms | 5.9, 5.5, 5.9 | 5.6, 5.7, 6.1 |
| at 100,000/s | 20.5, 21.6, 16.2 | 12.7, 10.5, 12.0 |
| the nodes' CPU for an event at 33,000/s, µs | 107, 105, 107 | 117, 114, 118 |
| at 100,000/s | 52, 54, 53 | 65, 64, 65 |
| full speed, thousand events/s, library | 216, 216, 222 | 230, 234, 245 |
| the same, HTTP | 335, 363, 391 | 269, 311, 296 |

So the later fixes may have cost another 4% of CPU, and a tenth of the library's full speed. The two series ran on different machines, so that is not sure.

A search whose `where` builds long strings took 9.4 to 11.3 s at that commit, against 6.0 to 6.6. That is the price of counting its memory.

The series before the last fixes was at `a6dac51`. Since then full speed through HTTP has fallen a little further, and the rest is about the same:

| | `160ee38` | `a6dac51` |
|---|---|---|
| p99 to a verdict at 33,000 events/s, ms | 7.2, 6.1, 5.6 | 7.5, 6.9, 6.4 |
| at 100,000/s | 27, 45, 29 | 15, 13, 16 |
| the nodes' CPU for an event at 33,000/s, µs | 112, 110, 104 | 125, 119, 121 |
| at 100,000/s | 54, 53, 53 | 69, 68, 69 |
| full speed, thousand events/s, library | 203, 212, 230 | 210, 206, 204 |
| the same, HTTP | 320, 341, 342 | 281, 290, 269 |
| memory at 33,000/s, MiB in the largest node | 109, 114, 108 | 104, 104, 101 |
| slowest verdict when a node is killed at 33,000/s, ms | 61, 58, 46 | 83, 49, 59 |
