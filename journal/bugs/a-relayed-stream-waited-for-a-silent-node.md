# A Go program with no URL waited 5 s for a silent node

**Found** in [an hour of the shop](../an-hour-of-the-shop.md). A program started while its agent's first node was paused, and 13 timely answers became `overdue`.

**Cause.** An agent passes on one stream of a program at a time, and gave each dial 5 s. The program gave up after 1 s, and its next request waited behind the old dial. No node knew the program yet, so no timeout waited for it.

**Fix.** The dial ends when the program hangs up, and has no limit of its own. A limit of 1 s there would have shut out a node that needs longer, for which a program doubles its patience.
On real nodes the first event arrives after 1.0 s in place of 4.9, in two runs each. With URLs it takes 0.9 s.

**Test.** `TestADrainerLeavesASilentNodeOnceAClientWithNoURLDoes`.
