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

## Libraries and databases

`13add524` and `d7615b2d` then ran `clients/bench.sh` and the databases' benchmarks side by side, alternately. In the last three of the six runs the host took the cores away, so the second run of the new code and the third of both say little. Java's lines were cut off the output.

| | `13add524` | `d7615b2d` |
|---|---|---|
| the median emit at 20,000 events/s in Python, µs | 19.6, 20.4, 30.3 | 18.9, 28.4, 30.7 |
| in Node.js | 7.3, 7.3, 13.4 | 6.3, 11.4, 12.0 |
| an outbox's transaction with one key, 8 writers, µs | 254, 239, 351 | 283, 383, 476 |
| with three keys, 1 writer | 2,013, 2,031, 2,048 | 3,007, 3,372, 6,335 |
| a relay's backlog, thousand events/s | 18.9, 21.1, 9.9 | 19.9, 14.5, 17.3 |
| a row of the PostgreSQL source in small transactions, µs | 13.7, 14.7, 23.6 | 13.8, 20.7, 15.6 |

On equally quiet cores, emitting, the relay and the source cost what they did. An outbox's transaction is 10 to 50% slower even in the quiet run, probably since each event now looks up the database's own name. That is kept, since databases from one template erased each other's doubt.
