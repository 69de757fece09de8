# A thousand machines

## The questions

These were written before any machine was started.

1. What do about 1,000 one-core machines carry with a p99 under 200 ms, with this release and with `bb9736ec`, and what gives out next?
2. What does the loss of a zone cost there?

One machine can't answer either. Its 32 cores carry 100 nodes at 200,000 events/s, where a packet costs a few microseconds. [The ferry](ferry.md) and [hubs](hubs-under-a-sudden-load.md) are for machines where it costs a hundred, and have met those only in the simulator.
The simulator also charges nothing for [applying views or connecting again](a-lost-zone.md).

We begin with 100 machines at the same rate for each, which is the smallest cluster with rows of ten. It tests the scripts, and shows any fault that does not need 1,000.
