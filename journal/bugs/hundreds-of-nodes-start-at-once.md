# 400 nodes that started at once never formed a cluster

**Recorded** by the project (R27), on 400 machines with one core.

**Cause and fix.** Each waiting node asked every seed ten times a second, which left the seeds no time to admit any. `bb555c1` had already made a new node ask less often the longer it has waited,
and [the leader tell few nodes of a change](../telling-hundreds-of-nodes.md), which ended its handing over every 31 s. [The runs on 400 machines](../four-hundred-and-nine-hundred.md) are from then, and were not repeated.

**Test.** The first change had none. `TestNodesThatStartTogetherLeaveBusySeedsTimeToWork` starts 400 nodes at seeds that can't admit them yet. With the old pace put back they caused 48,240 messages in 2 s, ten times its limit.
