# A leader that left took the group down to four voters

**Found** by `TestTwoVotersMayFailWhileAThirdLeaves`, when a change of the beats gave it other timings. It passed again after the next change, so we ran its script on 1,200 seeds, and three failed.

**Cause.** A leaving voter's successor is appointed before it loses its vote, but only a node that the leader has heard can be one. A leader that leaves hands over first, and the next had heard nobody yet.
It took that for having no successor, and removed the vote. Two failures in the next milliseconds then left two of four voters, and no leader until `rove recover`.

**Fix.** A leaving voter that still answers keeps its vote while any node that is up could take it. All 1,200 seeds pass.
`TestALeaderThatLeavesKeepsItsVoteUntilItHasASuccessor` fails without the fix.
