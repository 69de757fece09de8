# A cut that spreads

It adds to [a-lost-zone](a-lost-zone.md) and [detours](detours.md).

## The problem

Among 499 machines, a zone's loss delayed verdicts by 5 s, while the simulator showed under 0.5 s. The real cut had taken 5 s to reach all machines, at both ends of the links.
For seconds, a node of the zone is then cut off from most hosts, and still stays up by detours. The simulator had cut each node off whole, and its cut links had no queues.

A study of slow verdicts found four waits:

1. A host can't reach a home that its backup still hears. Probes and appeals were up to a second apart, and the third node was arbitrary.
2. A pushed verdict is lost, and the feed notices only at its renewal.
3. A takeover moved only the shards that were appealed.
4. A home reaches its backup but no quorum. It answers pings, so nobody replaces it.

## What was tried

These are simulated, with a cut that spreads for 5 s and every verdict checked. Cells have the p99 and the slowest verdict in ms, for one seed or two.

| design | 150 nodes | 400 nodes | 1,000 nodes |
|---|---|---|---|
| before | 998, 2,780 | 2,124, 4,157 | 1,773, 3,990 |
| A: probe a link whose bytes stay undelivered, through the teams; appeal every 200 ms; take all of a silent leader's shards; a leader with no quorum ignores pings | 215, 665 | 245, 1,483; 230, 1,115 | 273, 3,337 |
| A, and one view a second while nodes are down | 222, 933 | 276, 1,293 | 234, 3,396 |
| B: A, and homes leave a zone that is failing | | 217, 893; 136, 415 | 188, 2,800 |
| C: B, but leaders answer pings as before | | 217, 893; 136, 415 | |
| **C, and no node of that zone passes views on,** with 2 ms for each view | | | 54, 486 |

**Repairing links one by one can't win.** Late in the cut nearly every third node is cut off too, and each try costs 0.1 to 0.2 s. All the slow verdicts that were left under A came 2 s or more into the cut.
By then the view already showed several nodes of one zone down. So a zone counts as failing once over two of its nodes, one in 32 of them, and two thirds of all that have failed, have done so within 10 s.
Its homes then go to their backups in one view, which needs no copy. Its nodes also stop answering appeals with takeovers, since they would take the lead from a good home that only they can't reach.

Among 1,000 nodes, whole shards then still stalled until the cut was complete. Views go through tellers, and a third of those were in the zone, so their groups heard of no new epoch.

**Real processes don't confirm the gain.** Sixty on four busy cores had a slowest verdict of 4.8, 4.6 and 1.6 s in a spreading cut, against 4.9 and 5.5 before. In a sudden loss they had 4.0, 1.1, 1.9 and 2.6 s, against 1.9 and 1.8.
After the change of tellers they had 1.5, 3.1 and 2.2 s, and 2.5, 2.3 and 2.0 in a sudden loss. Each view costs all sixty at once there, and we did not trace them.

A rack's loss in a zone can set that off needlessly. It costs two elections for a third of the shards, and gives the other zones half as many homes again until the repair has ended.

## What lost

- **Ignoring pings** changed no figure once homes left the zone, and it broke four tests in which the disks of a quorum hang.
- **Taking all of a silent leader's shards** is gone too. On a full link one false takeover then moved every shard, and large keys waited up to 12 s. Without it, 1,000 nodes gave the same 54 and 486 ms.
- **One view a second** made the slowest verdicts slower, and a second failure wait. Reports that epochs have started now share a view instead, which waits 50 ms at most.
- **Probes must not start probes.** Counting their own bytes as undelivered made 2.7 million frames a second among 1,000 nodes, against 0.4 million.
- The old probes stay, since a proxy acknowledges bytes itself.
- Letting a link that is full and delivers put appeals off did not help `TestLargeEventsJamNoSlowLinks`: 8 of 36 seeds failed, against 7.

`TestACutThatSpreadsOverAZoneDelaysNoVerdictByASecond` has 120 nodes that pay for views and bytes. Its slowest verdict took 2.3 s before, and takes 0.23.

Keeping spares out of it while all of a leader's links have queues did not shorten those jams either: the longest of 24 bursts took 21 s against 26, and the median rose.
