# How a node takes events in

## The problem

A node must bound the memory of events that it has read and not yet answered. A sender that bursts should not
delay the others. And a stalled shard must not stop a sender's other keys, although its events stay unanswered for
a second or two. The last two pull against each other: a small window for each sender is fair, but fills up with
stalled events.

All figures are from a 32-core machine that other work kept at a load of 20 to 90, with five nodes on four cores.
Only differences of about a factor of two mean much.

## Room

Bodies and frames are read into pooled buffers, and events point into them until the core has answered the last.
A body takes its share of 24 MiB before it is read. HTTP waits 0.4 s and then answers 429; a stream just isn't read.

One queue for that room would let four 4 MiB bodies hold up a 100-byte one. Shares by sender need a sender's name, and
all the services of a machine come from one address. So there are two queues, by size: a sender that holds at most
128 KiB is light, waits apart, and has a quarter of the room to itself. These were weighed on paper.

Against a backend that answers at once, 100 events of about 600 bytes cost 72 µs and 10 allocations as a POST (no
socket), and 142 µs and none as a stream frame (round trip, both ends). An idle stream holds 9.8 KB.

## The window

Room bounds memory, not delay: 18 MiB in front of the core is 100 ms of work. The first design gave each stream a
window of 512 KiB, in which bytes count for 25 ms only, so that stalled events drop out of it.

The test: one sender at full speed over many connections, and another at 1,000 events/s, both to one node.

| window | heavy sender, 1,000 events/s | light sender's p99 to a verdict, ms | node's peak RSS, MiB |
|---|---|---|---|
| 128 KiB a stream | 164, 186, 200 | 94, 99, 76 | 197–207 |
| 512 KiB a stream | 166, 178, 218 | 106, 84, 83 | 207–212 |
| none | 158, 199, 168 | 97, 86, 101 | 202–211 |
| *a later sitting, under more load* | | | |
| 1 MiB for all heavy senders | 97, 81 | 15, 18 | 115–116 |
| 2 MiB for all heavy senders | 109, 89 | 34, 32 | 123–131 |
| 4 MiB for all heavy senders | 102, 83 | 75, 85 | 155–159 |
| none | 143, 126 | 112, 135 | 198–200 |

The guess that a window for each connection gives fairness was wrong. It did nothing, because a sender with many
connections has many windows, as every HTTP sender does. It also did harm: it held one stream to about 35,000 events/s.

One window for all of a node's heavy senders, in which bytes count for 100 ms, does what was wanted. At 2 MiB it cut the
light sender's p99 to a quarter, and cost a lone hot node about a quarter of its throughput. With five nodes at full speed,
HTTP ran as fast with it as with no window (97 and 168 against 100 and 168 thousand events/s), on 3% to 13% fewer
events for each CPU-second. The product has that window at 4 MiB. Streams now queue for it with HTTP bodies.

## Writing answers

This section describes the first version. Since `one-thread-reads-the-sockets.md`, the core's thread writes answers itself,
without blocking, under the same rule for whole and partial frames.

The core must not write to sockets that may block, and a goroutine for each stream would cost a wake-up for each
stream in each round. One goroutine writes all answers, without blocking, and gives a slow or TLS connection to a
goroutine of its own. A fully answered frame is written at once; a partial answer waits up to 20 ms for the rest.

With the client library at 15,000 events/s, the nodes' write calls in two runs were:

| answers are written | thousands of writes |
|---|---|
| after every round of the core | 175, 161 |
| when a frame is complete | 172, 148 |
| the same, with 3 ms between rounds | 153, 123 |

Waiting for the whole frame saves less than expected. The pause saves more, but the median time to a verdict was
higher in both of its runs, the noise hid whether it was the cause, and it was left out. At 33,000 events/s
from 1,000 clients, writing answers took a tenth of a node's CPU.

## Refusals

Many HTTP clients write the whole body before they read, and would see a broken pipe in place of 429 or 503. The node
reads and discards the body first. Only 413 is written first, since that body may never end. The first version
wrote every refusal first and closed the connection, which made each retry pay for a new one.
