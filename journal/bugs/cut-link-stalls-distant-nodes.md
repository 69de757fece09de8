# A cut link among distant nodes got posts refused at every node

**Found by** a tester of the fix that keeps [a node with a cut link to the leader](cut-link-downs-a-distant-node.md) up.

**How it showed.** Three nodes had round trips of 200 to 300 ms. When one link was cut, every node answered 503 to the posts of the first 1 to 4 s.
A cut to the leader used to cause a failover, after which the other two took those posts in 0.9 to 1.6 s. But that published verdicts from two disks.

**Cause.** Among three nodes a commit needs all three, so it waits for the detour. Two waits before a detour grew with the distance, as if it were an overload.

- After the first answer through a third node, the direct ping got four times as long again, which is eight round trips.
- A peer that had answered a probe was left alone for eight round trips. Any request to a distant peer causes a probe, so a busy link was nearly always resting.

**Fix** (`routing/detour.go`). The direct ping gets at most 200 ms more than the way through the third took. Among up to 32 nodes, a rest lasts at most 0.5 s. Nothing changes for a peer that answers within 60 ms.

**Cost.** A distant or overloaded peer in a small cluster is probed up to five times as often. A direct link that is slow gets a detour sooner.
Seven real nodes that shared one core at full load took no detour, with no delay or with round trips of 120 ms.

**Tried and left out.** A host repeated its requests sooner if their link had since got a detour. The simulator refused just as many events, and real nodes about as many.

**Test.** Without the fix, `TestACutAmongDistantNodesGetsNoEventRefused` had 57 to 83 of 120 events refused at round trips of 200 and 240 ms. With the shorter margin alone, it had 16 to 51.

**Rerun.** These are single runs on real nodes. The two nodes that a failover would have left refused 43 of 300 posts before, and 18 after.

| round trip | the detour stood within, before | after | posts just after the cut now |
|---|---|---|---|
| 200 ms | 2.5 s | 1.5 s | wait up to 3.3 s |
| 240 ms | 3 s | 1.5 s | wait 3.4 s, or get 503 |
| 300 ms | 3.5 s | 2 s | get 503 for 1 to 2 s |

**What remains.** That is still slower than the failover was. The probe takes four round trips, and a hop over the detour takes four or more.
From 240 ms on, some later posts also get 503 while the cut lasts, as they did before. We did not find out why.
No bound is promised for the wait beside a cut link, and a refused post may be sent again.

**A later attempt** at `TestACutAmongVeryDistantNodesGetsNoEventRefused`. Probes never rested, went through a third node from their first round, and gave the direct ping only 80 ms more.
In the simulator, the refusals among 120 events fell from 8 to 0 at round trips of 300 ms, and from 49 to 16 at 400 ms. It was not kept, since events were still refused, and it removes what spares an overloaded peer.
With or without it, no event was refused once the cut was 10 s old, and none waited over 2.3 s. So the simulator shows only the cost of finding the detour, and not the later refusals of real nodes.
