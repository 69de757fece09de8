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

**Tests.** `TestADeadlineWaitsForAnEventThatReachedADistantNodeInTime` and `TestADeadlineWaitsForAHopThatBeganInTimeOverOneSlowLink` fail without the fix.
`TestADeadlineWaitsForAFrameThatIsHeldBack` and `TestADeadlineWaitsForADistantNodeThatHasJustBeenDeclaredDown` fail with the first one.

**Rerun.** On real nodes, none of 40 was overdue at 300 ms. At 100 ms, with answers 0.05 s before their deadlines, four runs had none, and two on shared cores had one each, where all 40 had been. Those led to the three gaps above.
At 800 ms, 31 posts got 503 and were not sent again, and 9 to 12 answers were overdue, where 33 had been.

## The first word over one slow or cut link

**Found** in the simulator, where one link showed it at delays of 140 to 200 ms, and by a tester with recorded runs on a link that had just been cut: 7 to 27 of 400 answers that came 50 to 200 ms early were overdue.

**Cause.** The home took silence for proof that no event had come. The leader does not see a slow link between two other nodes, the slack ends after a second, and a request over a cut link is lost until the detour stands.

**Fix** (`shard/rollcall.go`, `host/rollcall.go`). While a deadline is due, its home asks every node that is up which events wait there, and fires only what all have answered for. An unanswered call also sets a detour off.
The answer names keys, so it needs no order of frames, and one key's waiting event holds no other's deadline back. In a well cluster the answers come within the usual slack.

**Rejected on paper.** A host that sends word through a third node can't know that a deadline is near, so it would have to do that for every slow request, and among distant nodes all are slow.
A time up to which all is committed, passed round in the leader's pings, would make every timeout two heartbeats late, and let one busy key delay all.

**Cost.** Two messages for each pair of nodes every 60 ms, while a deadline is due. After a node fails, timeouts wait until it is declared down, and with no leader to do that they come 3.5 s late. There are two new kinds of message, within format 3.

**Tests.** `TestADeadlineWaitsForTheFirstWordOverOneSlowLink`, `TestADeadlineWaitsForTheFirstWordOverAVerySlowLink` and `TestADeadlineWaitsForTheFirstWordOverALinkThatHasJustBeenCut` fail without the fix.
`TestADeadlineFiresAlthoughANodeAnswersNoRollCall` and `TestAnotherKeysWaitingEventHoldsNoDeadlineBack` bound the wait.

**Rerun.** Three real nodes ran in network namespaces, and a link was cut 50 ms before the deadlines, as the answers came. Of 240, 73 were overdue before and none after.
A link that was slow both ways, at 80 and 160 ms, gave none with or without the fix.

**Still open.** A cluster of over 32 nodes calls no roll, so `TestADeadlineWaitsForTheFirstWordInALargeCluster` is expected to fail. With 400 nodes, the calls could take over 25,000 frames a second on each.
Calls that are spaced to suit would make all timeouts most of a second late, and let any one slow node delay them. That was not tried.
