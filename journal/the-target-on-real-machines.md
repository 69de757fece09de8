# The target on real machines

## The questions

These were written before any machine was started.

1. With gateways and the shorter beat, what is a verdict's p99 among 1,000 nodes, 500 million sleeping monitors and 3,000 rules, at 100,000 events a second and at a million for ten minutes? What does a node without shards cost?
2. At that size, how long do verdicts wait in a burst beside a loss of power, while a tenth of the machines are replaced, and when a whole zone is cut off?

[The last runs](forwarding-on-real-machines.md) had 255 machines, no sleeping monitors, and no run of over a minute. Their holders had nothing to copy or merge.
One machine has neither the disk for these monitors nor the cores for these nodes, and no smaller cluster answers a question about the full size. Fifteen machines rehearse the scripts first.

**We asked for 1,000 machines, and again no more than 500 were to be had.** So the answers are for 500 machines, with the full data, rules and rates. In the last runs each machine has two nodes, which shows what 1,000 members cost the protocol.

## Method

| machines | cores | ran |
|---|---|---|
| 48, in three zones | 6 | a node with `--stays --memory 1GiB --trace-size 256MiB`, on a disk of 8 GiB |
| 451, in the same zones | 1 | a node with `--no-shards`, and `rove load --join` |
| 1 | 8 | a node with `--no-shards`, and the conductor with four processes a machine, 57 to 64 readers, `--skew 0.4` and `--live` at 0.7 times the rate |

The build is `4ac51421`, the rules are those of `bench/fleet/rules.py`, and each run drew a new seed. The holders made the 500 million monitors in 753 to 1,005 s. That was bound by the filler's 2,000 events in flight, since their nodes used under a fifth of their cores.

**These were the noisiest machines that we have had.** In the first run the median holder lost 17% of its cores to its host, and a tenth of the holders lost over 54%. A tenth of the hosts lost over 42%.
Their network runs through tunnels on the same cores, and delays a packet for up to seconds if its pair of machines has been silent for half a minute. Most runs have their longest waits in their first seconds, which fits that, but we did not prove it.

## The runs

Each row is one run. All 88 million verdicts were right, none was inconclusive, and every event was acknowledged.

| case | seconds | machines with load | a verdict's median, p99 and longest wait, ms | a bare round trip's median and p99, ms |
|---|---|---|---|---|
| 100,000 events/s, and 2,000 wakes | 60 | 448 | 47, **614**, 18,973 | 4.1, 126 |
| the same | 40 | 398 | 41, **279**, 3,860 | 3.6, 343 |
| 1,000,000 | 30 | 398 | 139, 5,263, 13,550 | |
| 100,000; for 20 s one machine gets ten times the mean, and halfway a holder loses its power | 45 | 398 | 41, 265, 3,813 | 3.6, 284 |
| 100,000; a zone of 166 machines, with the leader, is cut off for 30 s | 80 | 265 | 42, 618, **5,419** | 4.4, no answer |
| 100,000; 39 hosts and five holders are killed and replaced by empty nodes | 115 | 398 | 39, **461**, 13,541 | 3.4, 40 |
| 1,000,000, of which 990,500 were carried within the window | 600 | 398 | 108, **19,481**, 166,199 | 3.9, 50 |
| 100,000, with two nodes on each machine, which makes 1,000 | 40 | 398 or so, with 780 senders | 38, 738, 6,791 | 3.4, 26 |

**After the first run we took the load off the 51 worst hosts,** which had lost over 40% of their core or had taken over a second to acknowledge. Their nodes stayed in the cluster. So the later rows are of chosen machines.
One of them had been 19 s behind at 208 events a second, with 4% of its core idle. In the zone's run only the other two zones had senders, since one that is cut off can get no verdict.

- **The ordinary rate.** A sync took 1.2 ms on the median holder, and 4.8 or more on a tenth. A verdict takes three round trips, so with a bare one's p99 over 100 ms no design could have met the goal there. But the rows whose round trips were quieter miss it too. The best 20 s had a p99 of 160 ms.
- **Sleeping monitors.** A wake's verdict had a p99 of 133 to 356 ms. Deadlines fired up to 20 s late in the first run, since they wait for the host that is furthest behind, and up to 4.6 s late in the second.
- **The burst.** Other keys had a p99 of 221 ms in it, against 250 before it, so that goal is met. No verdict took over 1 s in the ten seconds after the loss of power. We did not arrange for 5,000 hops to be in flight.
- **The zone.** The cut took several seconds to reach all machines. The longest wait came just after it, and the return's was 2.8 s. The calm seconds before the cut had 3.8 s.
- **The replacements.** One came about every two seconds, and the holders', all of one zone, 20 s apart. Each of those had about 3.5 GB to copy. The longest wait began some seconds after the last holder's, and we did not trace it.
- **A host** took 0.08 to 0.09 core and 61 MiB at about 230 events a second of its own, and 0.15 core and 97 MiB at 2,300. Among 1,000 nodes it took 0.065 core at half the first rate, and about 72 MiB. The goal is 0.03 and 64.

### The ten minutes

| seconds | events/s | a verdict's median, p90 and p99, ms |
|---|---|---|
| 0 to 120 | 999,800 | 94, 180, 800 |
| 120 to 480 | 999,500 | 110, 540, 3,500 |
| 480 to 600 | 954,200 | 2,800, 15,000, 36,000 |

**The last two minutes are our mistake.** We had reckoned 3.8 GB for each holder, and forgot that slow holders' seats move to the others. Disks were full from about second 500 on, and at one time 37 shards took no events.
Their events waited at the senders for up to three minutes, and still no verdict was wrong or inconclusive. We did not run it again on larger disks, since the first eight minutes miss the goal by themselves.

## What stands in the way

The holders were half idle at a million, and their nodes took 12% of their cores. Their profile is flat, with a fifth in system calls. So no tuning of the nodes' own work would move these figures.

1. **A verdict waits for the slowest host that its key has touched.** A parcel crosses several machines, so a few hosts that fall behind are enough to set the p99. No rule can be judged without their events. Only a cheaper host helps with that.
2. **A host's cost is its packets.** At the ordinary rate it sends 1.5 frames for each event, because it talks to 48 holders and has few events for any one. The network took as much of its core as the node did.
3. **A starved holder passes for well.** Two that lost 34 and 57% of their cores were called slow at the ordinary rate, seemed well once they had no work, and were then not called slow again during the peak. Each forwarded over 100,000 messages a second as a gateway.
   The test compares a node's waits with most nodes', which at the peak are long too. A node's own reading of the time that its machine's host takes would not depend on its work. We did not build that.

We had expected the figures of the 255 machines to hold here, since each holder had the same load. The medians nearly did, and the tails did not. We can't say how much of that is the size, the sleeping monitors or the noise.
