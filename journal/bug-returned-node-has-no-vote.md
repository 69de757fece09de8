# A node that was away has lost its vote, so its return does not end an outage

**Found** by a tester of the core, on real nodes. `160ee38` has it too. No data is lost and no verdict is wrong, but all waits for a dead node or for `rove recover`.

**How it showed.** One of three nodes was frozen for 8 s, and came back just after another had died. Among five, one was frozen for 8 s, a voter died, the first came back, and a second voter died within 3 s of the first.

**Cause.** A voter that has been down for 3 s is removed, which leaves two voters of three, or three of five. The node gets its vote back only from a group that still has a majority.

**Tried among three.** We let a voter that is down keep its vote. That ends this outage, but `TestTwoNodesRestartLongAfterTheThirdDied` then fails: neither of the two can restart for as long as the third is dead.
No rule gives both. If the third can go on with either of the others, then one that restarts with an old disk may hide what those two committed. We kept [the earlier choice](restarted-voters.md), since restarts are far more common.

**Tried among five.** We kept five voters while four are up. The second failure then removes the absent voter at once, and the outage stayed. Any rule that shrinks the group has such a moment, and one that never does can't outlive three failures in a row.
The attempt also failed `TestANodeThatDoesNotComeBackIsReplaced`, and five voters with a dead one would not outlive a zone that has two. It was left out.

**Open.** `TestANodeThatWasAwayHelpsTheGroupOutliveOneOfThree` and `TestANodeThatWasAwayHelpsTheGroupOutliveTwoFailures` are expected to fail.
