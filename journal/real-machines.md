# On real machines

**What ran.** Eight one-core virtual machines with TLS between them, and the load on a ninth, shortly after the sockets moved to one
thread. The latency and CPU are in `docs/performance.md`. Then the outside audit ran for 70 s at 2,000 events/s through:

- a power cut on all eight, with unsynced writes really lost;
- two nodes partitioned from the other six for 8 s;
- two wall clocks set 5 hours ahead and 7 hours back;
- a power cut on one node, and a 5 s pause of another.

All 132,835 events were acknowledged, all 15,651 verdicts were right, and none was inconclusive. An earlier power cut on all eight kept
all 39,719 verdicts of the runs before it.

**What did not.** We asked for 400 machines, then 100, 25 and four times for 20, and none could be had. So the run at 400, the throughput at
5, 25 and 100, and a last audit on 20 or more were not done, and the final code has met real power loss only on loop devices.

**What we learned.** At 250 events/s a node nothing batches, and a node took about 0.3 core where the model's prices give 0.08. Its profile was
half system calls, and the machines' network tunnel took as much again. At the target's 400 machines that suggests a few holders and
`--no-shards` for the rest (see `direct-hops.md`), which has been tried only in the simulator.
