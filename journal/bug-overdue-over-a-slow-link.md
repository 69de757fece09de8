# An answer that reached a distant node in time was overdue

**Found** by a tester with recorded runs. One node's links had 300 ms of delay each way, and it got answers half a second before their deadlines. All 40 were `overdue`.

**Cause.** A hop takes three trips: the request, the grant and the commit. The host reported no waiting event, since the home had its request, and the home took no note of that request.
The slack of a deadline followed only the home's own commits, so it did not cover even the first trip.

**Fix.** A request or a commit that took 25 ms or more to come holds its key's near deadlines back, for four times as long and up to 0.3 s more (`shard/held.go`).
For the first trip, the control group's leader tells all nodes the longest round trip to a working node (`control/distance.go`). Deadlines wait one and a half times that long, up to a second.

**Three gaps in the first fix.** A tester of the fix sent 400 answers 30 ms before their deadlines, at delays of 96 to 240 ms. Up to 18 were overdue, and the nodes' traces showed why.

- A grant or a commit sometimes came a round trip late, probably since TCP's window was full. The hold was twice the request's age, and rounding could take all of its margin.
- The request itself could be that late, and the slack was one round trip.
- A distant node that missed a ping was declared down for half a second, and no longer counted as distant. It now does for 2 s.

None of 2,400 was overdue afterwards.

**Rejected.** The usual hold of 2 s for every request would have made ordinary timeouts that much late.

**Cost.** While one node is distant, all timeouts come up to one and a half of its round trips late. Pings have a new field, within format 3.

**Still open.** The leader does not see a slow link between two other nodes, and the wait ends after a second. So an event can still be missed if it comes within that link's delay of its deadline.
In the simulator, one link showed it at delays of 140 to 200 ms. From 240 ms on it got a detour.
`TestADeadlineWaitsForTheFirstWordOverOneSlowLink` and `TestADeadlineWaitsForTheFirstWordOverAVerySlowLink` are expected to fail. A fix needs every node to time its link to every home, and was not tried.

A tester with recorded runs showed the same on a link that has just been cut: the request is lost until the detour stands, and 7 to 27 of 400 answers that came 50 to 200 ms early were overdue.
`TestADeadlineWaitsForTheFirstWordOverALinkThatHasJustBeenCut` is expected to fail. No fix was tried. The home can't know of such an event, unless the host also tells it through a third node.

**Tests.** `TestADeadlineWaitsForAnEventThatReachedADistantNodeInTime` and `TestADeadlineWaitsForAHopThatBeganInTimeOverOneSlowLink` fail without the fix.
`TestADeadlineWaitsForAFrameThatIsHeldBack` and `TestADeadlineWaitsForADistantNodeThatHasJustBeenDeclaredDown` fail with the first one.

**Rerun.** On real nodes, none of 40 was overdue at 300 ms. At 100 ms, with answers 0.05 s before their deadlines, four runs had none, and two on shared cores had one each, where all 40 had been. Those led to the three gaps above.
At 800 ms, 31 posts got 503 and were not sent again, and 9 to 12 answers were overdue, where 33 had been.
