# What the first fixes of format 7 cost

`13add524` and `b9bb86e8` ran alternately, three times each, on 32 otherwise idle virtual cores: `bench/onemachine --short --duration 5s`, and `BenchmarkEmit` of the Go client. No run had a bad verdict. `b9bb86e8` has the fixes to senders, zones, puts, rings and the express lane, but not those to the outbox, nor the later ones to these.

| | `13add524` | `b9bb86e8` |
|---|---|---|
| `stream-full`, thousand events/s | 790, 819, 792 | 835, 781, 805 |
| µs of the nodes' CPU for an event | 24.5, 24.4, 24.1 | 23.9, 25.0, 24.1 |
| `client-full`, thousand events/s | 394, 403, 402 | 398, 354, 408 |
| µs | 33.2, 32.5, 31.9 | 33.2, 35.0, 31.8 |
| `client-33k`, µs | 45.8, 45.8, 42.0 | 45.0, 49.0, 49.2 |
| p99, ms | 55, 54, 54 | 54, 55, 55 |
| `http-33k`, µs | 124, 122, 118 | 127, 118, 127 |
| p99, ms | 11.0, 9.2, 9.4 | 10.5, 9.5, 11.3 |
| an emit in Go, µs | 2.41, 2.23, 2.38 | 2.07, 2.01, 2.21 |

Full speed is unchanged. The run that carried 354,000 waited longest for its host's cores. At 33,000 events/s by library, the median event costs 7% more, and by HTTP 4% more. The ranges overlap, so neither is sure.
