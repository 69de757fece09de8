# Shards on a ring of fixed triples

## Problem

Replication batches only if a home sends all its shards' commits to the same peers. Homes, holders and
seats must also be even, and the map must stand still once it is.

## Options (the first two weighed on paper)

- **Rendezvous hashing for each seat.** Stateless, and moves little. But every shard has its own triple, so
  nothing batches, and with 1,024 shards on 400 nodes the shares are uneven.
- **The least loaded node for each seat.** Even, but three loads must be balanced against each other, and the triples scatter.
- **Even homes, and the next two nodes of a ring as backup and witness.** Chosen. One number is balanced and
  the other two follow. The failover rule (backup to home, witness to backup, next node to witness) gives
  exactly the ring's placement without the dead node, so repair and balance do not fight.

The cost: a dead node's homes all go to one neighbour, whose load doubles until rebalancing starts 10 s later.
The wait is there because a killed node often returns within seconds. A join also changes the members of
its two predecessors' shards, which is more than the least possible movement.

## Figures

Simulated time with 1,024 empty shards and at most 64 copies a node. The stand-in for the shards verifies a
member within one 20 ms tick, so real copies are slower.

| Change | Time | Control bytes for each node |
|---|---|---|
| One of five nodes drains, or returns | 0.2 s | not measured |
| 397 nodes join three founders | 1.7 s | 71 KB |
| 997 nodes join three founders | 4.4 s | 106 KB |

No view during a rolling restart of five nodes had an under-replicated shard.

## How even, and how much moves

Counted with the planner alone and 1,024 shards, over 20 deaths and returns. A copy is one member that gains keys or states.
The least that a death, a return or a join could cost is the node's seats.

| nodes | homes a node | seats a node | mean seats | most copies: repair | evening out | return | join |
|---|---|---|---|---|---|---|---|
| 5 | 204–205 | 614–615 | 614 | 1,025 | 256 | 767 | 681 |
| 25 | 40–41 | 122–123 | 123 | 205 | 113 | 195 | 191 |
| 400 | 2–3 | 6–9 | 7.7 | 15 | 9 | 12 | 12 |
| 1,000 | 1–2 | 3–6 | 3.1 | 5 | 0 | 3 | 5 |

So movement follows one node's share and not the cluster's size, but it is not the least. At 400 nodes a join takes 10.9 copies on
average, a return 9.2, and a death 11.5 and then 4.8, against 7.7. That is the ring's price for batching, and we left it.
`TestChangesMoveOnlyOneNodesShare` holds these bounds.

## Zones: from a ring to teams

The figures above are the plain ring's. It can't keep three neighbours in three zones.

| option | finding |
|---|---|
| Interleave the zones in the ring (on paper) | Positions then follow from ranks, so one join shifts many. Unequal zones leave neighbours in one zone. |
| Skip to the next node of another zone (on paper) | The node after a run of one zone serves that whole run. |
| Store each home's team in the view, and change the fewest seats | Chosen. A founding cluster without zones gets the same ring as before. |

The teams are in the view because a new leader can't tell them from the shards while a backup stands in for a home. Load is evened by the shortest chain of seats, each passed to the next node.
That first took up to 236 copies for a return among 25 nodes, over the ring's bound of 205. Trying the old backup first as the new witness, which needs no copy, met the bound again.

Over seven layouts from 6 to 400 nodes, a join took 4.8 copies for each new home on average and 8.6 at worst, where 3 is the least. A loss took 4.1, and 2.1 more to even out.
With three zones, a new backup often forces a new witness. Also giving a vacant witness seat to the old backup did not lower the worst case, and was taken out. The bound is 9 in `TestZonesHoldThroughJoinsDeathsAndDepartures`.
In the simulator, cutting off each of three zones for 50 s copied nothing, and the longest wait for an acknowledgement was 12 ms, among 6 and 12 nodes.

Five machines in zones of three, one and one can't outlive both any zone and any two machines. They keep five voters, so the large zone's loss needs it back, or an operator.

## The size of a change

Five members and the past epochs made changes larger. They are now packed as one number for each node. These are control bytes for each node, from `TestAThousandNodes`.

| | as messages | packed |
|---|---|---|
| 397 nodes join | 326 KB | 176 KB |
| 997 nodes join | 367 KB | 223 KB |
| a node fails, among 400 | 1,077 | 674 |
| the leader fails, among 400 | 1,507 | 902 |

A join of many is still 2 to 2.5 times what it was with three members.

## Seats for a node that has just come back

The audit's `stuck-disk` scenario with seed 9007 hangs one node's disk twice, and the second time it held up keys that had nothing on that node for 570 to 600 ms.
The logs of another run agreed with [our reading](last-audit.md): rebalancing resumed 1.2 s into the second fault, and the node was declared down only
after that, 2.8 s in. With no seats it wrote nothing but the cluster's time, every 10 s. Two simulator scripts then showed two causes.

| cause | change |
|---|---|
| Nothing notices a disk that hangs while its node has no seat. | A node that waits for seats syncs every 100 ms. In three runs of that seed it was declared down 0.7 s into the fault. |
| A process that stalls again and again gets seats 250 ms after each recovery, if it was down for over 10 s. | The wait of 10 s starts again when it comes round. |

Run alternately on two cores, other keys waited 84, 130 and 67 ms in the second fault, against 582 and 665 ms before. Three earlier runs on a busier machine
gave 277, 176 and 222 ms. The scenario still missed the limit on `Emit` in all of them, and in four of the six the limit on other keys in the first fault (277 to 1,010 ms; 150 to 449 before).

The second change alone would have moved the rebalancing out of that seed's fault, and left the blind spot. A disk that hangs in the 0.7 s before
its node gets seats still holds those shards up, as does one that hangs just after. Only members that join without holding up commits
would avoid that. We weighed it on paper and left it, since fencing rests on every member taking every commit.
