# Two nodes waited for a third that had left

**Found** by a tester of the operator's tools. One of three nodes left with `handed everything over`, and its disk was thrown away. The other two were killed 0.3 s later, and once started they waited for it for good.

**Cause.** A committed state is saved up to 2 s late. A restarted voter weighs the voters of its saved state too, since the entry that removed one may not have been committed.

**Fix.** A state with fewer voters is saved at once. The leaving node exits only after a sync of its own, which begins no sooner than the leader's.

**That left a window of one sync.** If both others lost power before either had finished it, they still waited. The change that took the node's vote also let it go.
It now goes one change later, and no voter acknowledges that one without saving its state. That was not enough by itself: a node with no seat and no vote also left once it had heard no leader for a second.
So while only two voters remain, it takes itself for the third until it is let go. If the two stay away, it exits with an error after 30 s, and its disk is still needed.

**Cost.** One more sync on each node when a voter goes, and one more change of the view.

**Tests.** `TestTwoThatStayRestartAsSoonAsTheThirdHasLeft` got no leader without the first fix, and `TestTheThirdStaysUntilTheTwoCanRestartWithoutIt` without the second. The tester's script goes on in four tries of four.
