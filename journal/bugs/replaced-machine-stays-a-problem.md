# A replaced machine kept `rove status` at 1 for an hour

**Found** by a tester of the operator's tools, as a lead from reading the code. A rolling restart that waited for 0 stood still, and each new leader began the hour afresh.

**Cause.** Every node that was down counted as a problem until the cluster forgot it.

**Fix.** It stops counting once a new node has joined since it went down, it has no seat or vote, is not expected back from a restart, and nothing lacks a copy. It is still listed as down, and the leader still pings it, which is why it is not forgotten sooner.

**A first fix went too far.** It did not ask for a new node, so the status was 0 as soon as a dead node's seats had moved, and a rolling restart went on without it. An older fault test showed that.

**Test.** `TestAMachineThatHasBeenReplacedIsNoProblem`, which got a problem in the answer without the fix. It now also wants the problem until the new node is there, and `TestEachDeadNodeNeedsANewOneToBeReplaced` counts them.

**After a recover.** A tester of that fix found that the nodes which `rove recover` gave up never counted as replaced, so the status stayed 1 for an hour. The recover now notes when they went down (`TestANodeThatARecoverGaveUpCanBeReplaced`, which fails without that).
On real processes, three of five nodes were destroyed and three new ones joined after the recover. The status was 1 after each without the fix, and is now 1, 1 and 0.

**A replacement that was replaced.** Another tester of the operator's tools found the first dead node named again once its replacement had died and been replaced too. That one was counted as a loss, and not as a newcomer.
It now counts as neither (`TestANodeStaysReplacedOnceItsReplacementHasBeen`, which fails without that). The tester's script now gets 0.
