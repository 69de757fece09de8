# Five hundred million sleeping monitors

**Question.** Do 500 million live monitors, on disks larger than memory, take 100,000 events a second with a p99 under 100 ms, also through a machine's loss? If not, what gives out first?

**Why one machine can't answer it.** Thirty million of the sleeping workload's monitors took 7.6 GB on five nodes, so 500 million need about 128 GB. Our machine has under 70 GB of disk and 125 GB of memory.
We ask before the remaining aims for one machine are met, because the answer decides which of them matter.

**The smallest cluster.** A machine has a disk of 32 GiB, which it shares with its system. Twelve hold about 11 GB each, which leaves room for merges, for the verdicts and for a lost machine's shards. A thirteenth sends the load.
