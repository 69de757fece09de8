# Two nodes waited for a third that had left

**Found** by a tester of the operator's tools. One of three nodes left with `handed everything over`, and its disk was thrown away. The other two were killed 0.3 s later, and once started they waited for it for good.

**Cause.** A committed state is saved up to 2 s late. A restarted voter weighs the voters of its saved state too, since the entry that removed one may not have been committed.

**Fix.** A state with fewer voters is saved at once. The leaving node exits only after a sync of its own, which begins no sooner than the leader's.

**Left as it is.** If both others lose power before either has finished that sync, they still wait, until an empty node of that name starts or an operator recovers.

**Cost.** One more sync on each node when a voter goes.

**Test.** `TestTwoThatStayRestartAsSoonAsTheThirdHasLeft` got no leader without the fix. The tester's script now goes on in four tries of four.
