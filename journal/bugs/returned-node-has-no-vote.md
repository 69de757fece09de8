# A node that was away has lost its vote, so its return does not end an outage

**Found** by a tester of the core, on real nodes. `160ee38` has it too. No data is lost and no verdict is wrong, but all waits for a dead node or for `rove recover`.

**How it showed.** One of three nodes was frozen for 8 s, and came back just after another had died. Among five, one was frozen for 8 s, a voter died, the first came back, and a second voter died within 3 s of the first.

**Cause.** A voter that has been down for 3 s is removed, which leaves two voters of three, or three of five. The node gets its vote back only from a group that still has a majority.

**Tried among three.** We let a voter that is down keep its vote. That ends this outage, but `TestTwoNodesRestartLongAfterTheThirdDied` then fails: neither of the two can restart for as long as the third is dead.
No rule gives both. If the third can go on with either of the others, then one that restarts with an old disk may hide what those two committed. We kept [the earlier choice](../restarted-voters.md), since restarts are far more common.

**Tried among five.** We kept five voters while four are up. The second failure then removes the absent voter at once, and the outage stayed. Any rule that shrinks the group has such a moment, and one that never does can't outlive three failures in a row.
The attempt also failed `TestANodeThatDoesNotComeBackIsReplaced`, and five voters with a dead one would not outlive a zone that has two. It was left out.

**Fix among five.** The group shrinks as before, but a voter that is down now counts towards its size until it is removed (`VotersWanted`).
So when a fourth node is up beside one dead voter of three, both nodes without a vote get one at once. No vote stays longer than it did, so zones, restarts and three failures in a row are borne as before.
On real nodes, the first case now had a leader and acknowledged its events 3.2 s after the second death.

**A mistake on the way.** On its way to five, the group has four voters and needs all three that are up. Our first version could give the fourth vote to the node that had just returned, and if that stalled again within a heartbeat, the group stopped where it used to go on.
Random histories showed it in 2 of 1,200 seeds. The node that has been well for longest now gets that vote.

**Cost.** For a heartbeat or two, the group now depends on the node that gets the fourth vote, as it does whenever a dead voter of three is replaced.

**Tests.** `TestANodeThatWasAwayHelpsTheGroupOutliveTwoFailures`, `TestTheGroupGoesOnWhileAtMostTwoNodesAreDown`, of whose 60 seeds 20 failed before, and `TestANodeThatReturnsOnlyBrieflyDoesNotStopAShortGroup`, which fails with the first version.

**Open.** A node is up after 250 ms of answers, and each of the two new voters may need a heartbeat of 100 ms. Until then the node counts as failed, so one more failure stops the group.
Only a group that never shrinks has no such moment. We weighed shrinking only after two voters have been down for 3 s, and did not build it, since it keeps a dead voter as the attempt above did.
`TestANodeThatHasOnlyJustReturnedHelpsTheGroupOutliveTwoFailures` and `TestANodeThatWasAwayHelpsTheGroupOutliveOneOfThree` are expected to fail.
For a while the random histories waited 300 ms after a return. A reviewer found that weaker, so they wait 100 ms again. Beyond the test's 60 seeds, 213 and 214 then fail, and 213 shows this open case.
