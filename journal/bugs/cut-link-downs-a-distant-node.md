# One cut link got a distant node declared down

**Found** by a tester with recorded runs. Three nodes were 25 ms apart, and only the link between the leader and one of them was cut. That node was down for about a second, in three cuts of three.
The other two published verdicts from two disks meanwhile. When the tester then destroyed those disks, 87 of 263 published verdicts were gone.

**Cause.** A detour takes about ten round trips to set up. The leader gave up after a fixed 420 ms, although the node had already answered through the third.

**A first fix that was not enough.** The leader counted the silence from the node's last answer to the router's probe through a third node, for up to 3 s.
The tester ran that on busy cores. Nodes still went down in 1 of 12 cuts at 25 ms, 1 of 3 at 40 ms and 4 of 6 at 50 ms, and at 60 ms 77 of 261 verdicts were lost. With no delay, a link that flapped downed a node in 1 of 60 cuts.
The router's probes are made to spare an overloaded peer: they rest after a slow answer, slow down to 500 ms, and ignore word of a cut for a second after a detour has ended. Each of those is longer than the leader's patience.
A link that refused connections left only 120 ms, and the allowed silence did not grow with distance.

**Fix** (`control/third.go`). The leader no longer depends on the router. It repeats an unanswered ping through another voter, the answer comes back that way, and that counts as life for as long as the cut lasts.
It gives up only once that answer is overdue too, judged by its round trips to both nodes. The first fix is gone.

**Cost.** A node that loses power is replaced as soon as before, in the simulator at round trips of up to 200 ms. A killed process, whose connections break, is replaced later among distant nodes, but no later than one that loses power.
The longest wait of a key rose from 0.79 to 0.84 s at round trips of 100 ms, from 0.98 to 1.11 s at 150 ms, and from 1.32 to 1.56 s at 200 ms. Above 110 ms, each ping takes four more frames. Pings and errands have one more field each, within format 3.
With no failover, a cluster of three [waits for the detour](cut-link-stalls-distant-nodes.md) at every node, which takes seconds if they are distant.

**What was wrong at first.**

- A ping that set out through the third only after 50 ms made every failover 0.3 s slower at round trips of 200 ms. Distant nodes therefore get every ping both ways.
- The late copies of a dead leader's pings put its replacement off. A node now answers a copy, but does not count it as news of the leader.
- A process that was starting took such a ping for an offer to pass on all its messages, which would have doubled the load of a large start.

**Still open.** The leader can't time the link between the other two, and takes it for no longer than the longer of its own. A new leader knew no distances at first, which is [fixed](new-leader-knows-no-distances.md).
If the way is much longer than it assumes, and also than the usual silence, the node is down until it has a detour.
That takes a way round of over about 350 ms, or over 120 ms if the link refuses connections. `TestANodeStaysUpWhileTheWayRoundIsSlowerThanTheLeaderKnows` is expected to fail.
The leader could time the way round in advance, at the price of a slower failover wherever that is long. That was not tried.
At round trips of 200 ms, the 1.56 s after a follower's death are 1.16 s more than usual, so `TestKeysWaitUnderASecondMoreForADistantFollower` is expected to fail.
We tried the wait without its margin of a quarter, and still got 1.46 s. Less than that leaves a living node no time to answer by the way round, which is the worse bug.

**Tests.** `TestAVeryDistantNodeCutOffFromTheControlLeaderStaysUp`, `TestANodeStaysUpWhileItsLinkToTheLeaderFlaps`, `TestANodeStaysUpWhileItsLinkToTheLeaderIsRefused` and `TestANodeStaysUpWhileTheOnlyWayToItIsLong` fail with the first fix.
`TestADistantNodeCutOffFromTheControlLeaderStaysUp` failed before it.

**Rerun.** Three real nodes ran under load in network namespaces, behind a proxy that delayed and cut their links, and each cut came 0.1 to 1.1 s after the last had healed.
At 60 ms each way a node went down in 5 of 6 cuts before, and in none of 10 after. At 100 ms it was none of 8. With connections reset, at 40 ms, it was 6 of 8 before and none of 8 after.
