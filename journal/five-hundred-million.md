# Five hundred million sleeping monitors

**Question.** Do 500 million live monitors, on disks larger than memory, take 100,000 events a second with a p99 under 100 ms, also through a machine's loss? If not, what gives out first?

**Why one machine can't answer it.** Thirty million of the sleeping workload's monitors took 7.6 GB on five nodes, so 500 million need about 128 GB. Our machine has under 70 GB of disk and 125 GB of memory.
We ask before the remaining aims for one machine are met, because the answer decides which of them matter.

**The smallest cluster.** A machine has a disk of 32 GiB, which it shares with its system. Twelve hold about 11 GB each, which leaves room for merges, for the verdicts and for a lost machine's shards. A thirteenth sends the load.

## Method

The build was `d89ab059`, and each figure is of one run. The twelve machines had six virtual cores, `--memory 1GiB`, no zones and no TLS. A round trip took 2 ms, through a tunnel on the same cores, and some machines lost over a core to their hosts.
The thirteenth ran a node without shards, and `rove load --workload sleeping --live 500000000`, which posted over HTTP and read all verdicts at that node. It all took 25 minutes, or 33 core-hours.

The machines had 24 GB of memory, so after the first 40 s of waking another process took 19 GiB of it. That left 3.5 GB of page cache for 10.5 GB of tables. Reads from these virtual disks are quick, and their hosts may cache them.
A sleeping monitor here has one event and one deadline, and takes 255 bytes over all its copies. A real parcel is larger, and there was no month of history.

## Results

None of 56.6 million verdicts was wrong, missing, doubled or needlessly inconclusive. A range spans the run's stretches of 10 s, or 5 s in the last row.

| at 100,000 events/s on random keys | median, ms | p99, ms | slowest, ms |
|---|---|---|---|
| calm | 31 to 36 | 56 to 83 | 254 |
| the 10 s in which a machine that got a twelfth of the posts was destroyed | 35 | 2,045 | 7,115 |
| the three minutes for which the cluster awaited it | 30 to 35 | 59 to 87 | 253 |
| the repair, of which the load saw 190 s | 36 to 50 | 70 to 165 | 575 |
| a million deadlines fall due together | 70 | 983 | 1,391 |
| a node that got no posts is killed, and started 10 s later | 32 to 40 | 62 to 123 | 372 |
| a second machine, which got no posts, is destroyed | 29 to 30 | 54 to 84 | 554 |

The fill took 749 s, at 667,000 new keys a second. Waking at the load's full speed, with 18,000 events in flight, gave 140,000 to 162,000 a second, with half the cores idle.
A node took about 1.5 cores, or 180 µs an event, and 620 to 710 MiB. The killed node was ready 2.4 s after its start. Each loss made deadlines 6 to 7 s late, and the million were up to 7.7 s late.

## What gives out

**The target holds while the cluster is calm and through the failover, but not through the repair.**

- **The repair** took 220 s for 10.5 GB. That is 48 MB/s for the whole cluster, where one machine had shown 190. Its p99 was over 100 ms in 12 of 19 stretches.
- **Posts to a silent machine** wait for the command's own timeout. We destroyed the second machine to tell that from the cluster's failover, which took 0.55 s at worst.
- **Deadlines that fall due together** slow other keys tenfold. One process read all the verdicts, and we did not rule that out as a cause.
- **New keys get dearer with age.** Late in the fill, the tables' filters took 15% of the CPU and merges 21%.
- **Cold reads** took a third of the CPU, and half of that was in reads that are meant not to wait.

We had expected the filters and indexes to overrun the memory, and they did not.
