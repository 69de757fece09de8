# How long a sender waits to fill a batch

**Problem.** A write to the node costs the sender about ten microseconds, and an event in it far less. Waiting fills the batch, and
the wait is part of the time to a verdict. The library waited a fixed 300 µs. That suited neither end of the range:
a lone event waited for nothing, and at full speed, where an answer takes 50 ms anyway, writes were still 14% of the sending process.

All runs had five nodes and the load on six cores of a shared virtual machine, and one rule. Its p99 is too noisy to rank small differences.

## Fixed waits

`onemachine client-33k --rate 10000 --live 10000 --processes 10 --linger D`, three runs each, in turn:

| wait | p50 to a verdict, ms | p99 | sending process, µs an event | nodes |
|---|---|---|---|---|
| none | 3.0, 2.9, 3.0 | 5.5, 4.8, 49 | 68, 62, 67 | 249, 216, 244 |
| 300 µs | 3.3, 3.6, 3.2 | 5.2, 21, 6.8 | 49, 52, 47 | 219, 233, 220 |
| 2 ms | 4.6, 4.3, 4.1 | 7.3, 6.6, 6.6 | 47, 44, 39 | 233, 228, 202 |
| 10 ms | 8.3, 8.8, 8.5 | 14, 16, 15 | 29, 34, 32 | 139, 164, 148 |

The first 300 µs buy a quarter of the sender's CPU for 0.3 ms. The nodes gain only from a wait that would break the target of 10 ms.
With 1,000 processes at 33 events/s each, no wait that we can afford finds a second event.

## A wait that adapts

- **While the node is slow,** batches are an eighth of its time to answer apart, up to 20 ms. That adds at most an eighth to a delay
  which the event has anyway. One item is timed at once, and the quicker of the last two counts, so one stalled key changes nothing.
  Answers that the node was allowed to gather are not timed. At full speed, writes fell from 14% of the sending process to 8–10%.
  We expected the nodes to gain too, from fewer reads, and could measure nothing.
- **After a lull** of 3 ms an event goes at once. In an idle process, where Go rounds 300 µs up to a millisecond, with one event in 10 ms:

| three runs each, three nodes | median time to the acknowledgement, ms | the process's CPU, ms an event |
|---|---|---|
| 300 µs | 3.6, 3.5, 3.9 | 1.50, 1.47, 1.56 |
| at once | 2.3, 2.6, 2.7 | 1.09, 1.07, 1.17 |

The first version (commit `4446660`) had no lull: it sent at once whenever the last batch was 300 µs old. In the setting of the first table
that gave medians of 3.7, 2.8 and 3.4 ms, which is no gain, for 75, 52 and 69 µs an event. With the lull, the default and a fixed 300 µs
can't be told apart there: 60, 61 and 53 µs against 63, 61 and 56.

With 1,000 clients in one process at 33,000 events/s, the sending process took 51, 48 and 49 µs an event before all this, and 49, 50 and 47 after.
The write itself is the largest part, and each event still needs one.
