# Noticing a slow node

## Problem

One slow disk among 48 real machines took the whole cluster's p99 from 30 ms to 190 for good, and nothing noticed. Only a node that stopped answering lost its work.

## Evidence to use (weighed on paper)

| option | finding |
|---|---|
| The share of time for which replication counts a peer as late | That flag is meant to be jumpy, and holds for 20 times the delay. A busy, well peer could have it nearly always. |
| The mean wait | A freeze of 50 ms in every 500 adds only 2.5 ms to it, and it depends on the load. |
| The longest wait in each second | Chosen. It follows the tail, which is what users see, and takes a comparison to keep. |

A node's own syncs and ticks count on its word alone. A late link shows only at others, so it takes two of them, and each must have a peer that answers twice as fast.
The usual wait is the 75th percentile and not the median, so that a slow quarter of the cluster, such as a far zone, counts as usual.

Homes move first, since swapping the two holders copies nothing. The teams stay as they are, so the homes can come back just as cheaply.

## Figures

In the simulator, with seven nodes, the slow one was named with the right cause after 4.9 to 6.0 s, for a slow disk, a late link, a lossy link and a stutter.
With the same ailment on all seven, none was named in 30 s (`TestAClusterThatIsSlowAllOverNamesNobody`).

Six local nodes ran `rove load --rate 3000` on a machine with a load average of 45 to 90 on 32 cores. None was named in a calm 15 s. One that was then frozen
for 50 ms in every 500 was named, and lost its seats 30 s later. The p99 was 19 ms calm and 22 ms over the 45 s of stuttering, in one run each, with no wrong verdict.

[How many acceptors](how-many-acceptors.md) has what this gains by itself: 105 ms to 4.4 for a slow disk with three members, and nothing measurable with five.

## What went wrong

A node with no seats is sent no entries, so a lossy link had nothing to show in. The leader now times such a node's pings from the first unanswered one, and so counts the lost ones.

A round at first needed two accusers of its own. A link that loses 5% of its frames strikes each leader only now and then, so in the simulator
about half of the rounds had one, and the node was not named in 20 s. An accusation now also counts if another node made one in the round before.
The four ailments are then named after 4.9 to 6.9 s, and still none when all seven nodes have them.

The usual wait was first taken over all nodes. With 80 hosts on five overloaded holders it was therefore a host's, and holders were named and lost their seats. Only nodes that hold shards now set it, and the limit on slow nodes.

## Limits

A node that is slow only because of its homes looks well without them, and gets them back. The doubling wait, up to 16 minutes, is all that bounds this. A new leader forgets the relapses.
