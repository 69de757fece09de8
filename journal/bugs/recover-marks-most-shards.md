# `rove recover` marks nearly every key once most voters are lost (not changed)

**Found** as a lead by a tester of the operator's tools. With three voters of eight nodes gone, about 97% of the keys were marked.

**Cause.** It is meant. The recovered view may lack changes, so every shard with one silent acceptor is reset (`placement.Distrust`). Among eight nodes, 55 of 56 sets of five have one of three given nodes.
In the simulator all 64 shards were reset, of which 24 had lost one member, 24 two and 16 three.

**Weighed on paper.** A shard could be spared if three of its acceptors have run all along and know of no later epoch, since no election can have passed them by. That would leave about a fifth marked.
But a reset needs no election. If the missing machines were first cut off, and an operator had them go on without these three, they have acknowledged events in that shard, and the survivors have seen exactly the same as in a plain loss.
Sparing the shard would then be a silent pass, which is worse than a mark. The same is true of a shard with no member among the missing, which is not marked unless they return.

**What changed.** The manual had said that only shards with three missing members are marked. It now says what happens.
Since then, [those other shards are marked too](recover-loses-a-drop-filter.md).
