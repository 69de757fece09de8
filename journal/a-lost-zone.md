# A lost zone

## Problem

On 400 real machines, the cut of a zone cost ten seconds with a p99 of up to 4 s, and `epochs` rose by 316 for each shard.

That figure misled us at first. A shard's epoch is the index of the view that began it, so it says that there were about 316 views, and not that a shard changed so often.

We gave `bench/model` a zone to lose: `-nodes 400 -rate 33000 -packet 100us -round-trip 2ms -for 13s -zone-loss 7s`. All figures here are simulated single runs, with every verdict checked.
After a sudden cut, only 12 of the 133 nodes were ever called down. The p99 reached 5.2 s, and the median stayed over 0.5 s for three seconds after the cut had healed.

## Causes

1. **The leader's work grew with the number of silent nodes.** It repeated each ping every 50 ms, directly and through a third. Each observer's word also made it ping that observer again, ten times a second.
   Its core was full, so its ticks came over 100 ms apart. It took those gaps for its own pauses, and put every deadline off for ever.
2. **Every node's probe of every silent peer went through the leader** from its fourth round. That brought it 9,000 frames a second, and it gave up leading after 4 s.
3. **Spares came from the zone itself.** The other two zones have their two members each, so a lost spare was replaced by a neighbour that was about to go. On the way back, the first node to return became a spare of every shard.

## Changes, and what each gained

Each row adds to the one before. These runs had a cut of 6 s and no pacing.

| change | nodes called down | worst second's p99, ms | epochs a shard |
|---|---|---|---|
| none | 8 | 2,587 | 0.3, since it never acted |
| repeats share one rate, and an observer that has spoken is left alone | 133 | 411 | 9.9 |
| a node probes through the leader at most every 3 s | 133 | 382 | 9.7 |
| a shaken zone lends no spares beyond their teams | 133 | 271 | 3.7 |

The second change gained nothing here, since the nodes are now down before a probe's fourth round. We kept it because it bounds the leader's load whenever detection is slower.

| case, with the flags above | before | after |
|---|---|---|
| a sudden cut | 5,232 ms; never settled | 154 ms; 3.7 epochs |
| the leader is in the zone | 897; 8.8 | 277; 3.8 |
| the cut takes 3 s to spread | 100; 11.4 | 104; 5.6 |
| 1,000 nodes, cut for 6 s | no verdict from the cut's end until the run's, 4 s later | 226; 3.7 |

## What we left, and got wrong

The leader still waits 1.5 s longer when many nodes are silent. Backups take over meanwhile, so that is not where the wait was.

Our first table left out verdicts that came after the run had ended, which flattered the old code. Each second now counts all of its own.

The simulator charges nothing for applying a view, of which there are up to 36 a second, nor for the connections that real nodes lose and make again. Only real machines can say what those cost.
