# A new leader declared a node down for one cut link

**Found** as the remainder of [an earlier fix](cut-link-downs-a-distant-node.md). At round trips of 200 ms, a node went down if its link to a new leader was cut at the election. If the link refused connections, 100 ms were enough.

**Cause.** A distance is the shortest of three round trips, and was 0 until there were three. So the leader gave the ping through a third node only 50 ms.

**Fix.** Until then, the leader goes by the latest trip, and before the first by the longest distance that the last leader told.
That leader itself gets no such wait if most voters had stopped hearing it, since that is more than one cut link. So its replacement takes no longer than before.

**Cost.** Among distant nodes, a second node that dies with the leader is declared down later, after two and a half of the longest round trips.

**Test.** `TestANodeStaysUpWhileItsLinkToANewLeaderIsCut` failed before. Among five real nodes with round trips of 200 ms, the node went down in 5 of 5 elections before, and in none of 5 after.
