# Where the time goes at full size

## The questions

These were written before any machine was started.

1. On 1,000 machines, with 500 million sleeping monitors and 3,000 rules, where do a verdict's time and the machines' time go at 100,000 and at a million events a second? How far is that from the hardware's limit, and why are the last machines last?
2. Do the beat's gain and its p99 survive separate clocks, real round trips and a lossy network?

One machine can't answer either. It has neither the disk for 500 million monitors nor the cores for 1,000 nodes, its packets cost a few microseconds, and all its nodes share one clock.
The first question needs the full size, since it is about that size. A few dozen machines answer the second. A dozen rehearse the scripts first.
