# The target on real machines

## The questions

These were written before any machine was started.

1. With gateways and the shorter beat, what is a verdict's p99 among 1,000 nodes, 500 million sleeping monitors and 3,000 rules, at 100,000 events a second and at a million for ten minutes? What does a node without shards cost?
2. At that size, how long do verdicts wait in a burst beside a loss of power, while a tenth of the machines are replaced, and when a whole zone is cut off?

[The last runs](forwarding-on-real-machines.md) had 255 machines, no sleeping monitors, and no run of over a minute. Their holders had nothing to copy or merge.
One machine has neither the disk for these monitors nor the cores for these nodes, and no smaller cluster answers a question about the full size. Fifteen machines rehearse the scripts first.

**We asked for 1,000 machines, and again no more than 500 were to be had.** So the answers are for 500 machines, with the full data, rules and rates. In the last runs each machine has two nodes, which shows what 1,000 members cost the protocol.
