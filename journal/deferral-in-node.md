# Patient commits for the Node.js client

**Problem.** The Node.js client never sent `Deferral`, so none of its events could be a [patient commit](patient-commits.md). It now does as the Go client does, and marks deciding events as awaited, so that it still notices a frozen node.

**Method.** Twelve clients in one process sent to three real nodes, all on three cores of a loaded machine, for 10 s a run. One event in eight decided a verdict. An empty `onAck` turns deferral off and changes little else,
so one build gave both columns, in the order off, on, on, off, off, on.

| CPU for an event, µs | off | on | saved |
|---|---|---|---|
| nodes, 400 events/s | 1,550, 1,588, 1,465 | 1,115, 998, 1,075 | 31% |
| nodes, 3,000 events/s | 378, 364, 349 | 246, 248, 236 | 33% |
| clients, 400 events/s | 791, 811, 744 | 739, 677, 745 | 8% |
| clients, 3,000 events/s | 159, 155, 144 | 134, 136, 136 | 11% |

The nodes' figures include what they use when idle, which was 0.18 core just after their start. Less that, the saving is about 40% at either rate. We did not measure the time to a verdict.

**Cost.** Gathered answers say nothing of a node's speed. A client that has sent no deciding event and made no flush has timed no answer, so it takes a frozen node for late only after 450 ms, or leaves it after 1 s. The Go client does the same.
