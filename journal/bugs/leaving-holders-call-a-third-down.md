# Holders that were leaving called a third down

**Found** by reading, after [a related bug](a-leaving-node-hides-a-pair.md). A tester then saw it in 3 of 8 runs on real nodes: with two of five holders leaving, a third was called down although a holder that stayed heard it.

**Cause.** With more than four working holders, each had two observers, and those could be the two that were leaving. The leader also counted them when it asked whether two holders would be left alone.

**Fix.** Up to four holders that stay all observe each other, however many are leaving. The leader counts only those that stay.

**Wrong guess.** The first test had quick links, and passed without the fix, since the leader's pings through the voters got through in time. It needs a slow last link.

**Test.** `TestLeavingHoldersDoNotCallDownAThirdThatAnotherHears` failed in 4 of 12 seeds.
