# An agent took turns with descriptors to spare

**Found** by a tester of the fixes to the rings. An agent with a limit of 256 files drained 55 programs in turns, and 32 of 440 timely answers were `overdue`.

**Cause.** It gave its rings half of its descriptors, as a node does, although it has no other use for them.

**Fix.** An agent keeps 16 for itself, and counts four for each ring. So it holds 60 rings under that limit, where it held 40.

**Not done.** Beyond that, and beyond a node's share, an answer can still wait in its ring past its deadline. Holding deadlines for rings that wait would hold them for as long as the crowd lasts.

**Test.** `TestAnAgentAloneGivesItsRingsAllItsDescriptors`.
