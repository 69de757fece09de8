# A node stays ready while many of its keys wait

Recorded by the project (R39), for a node that reaches only some of the holders. **It did not show, and nothing was changed.**

On seven real nodes we cut one node's links to two, three and five of its six peers, and posted 200 new keys to it 5 s after each cut. All were acknowledged, within 0.12 s, and the node stayed ready.
[Detours](../detours.md) carry its keys through any peer that reaches both sides.

Keys still wait at a ready node when their shard is down for all nodes. That is [by design](../readiness.md), since every node would otherwise leave its load balancer at once.
