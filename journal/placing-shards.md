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
