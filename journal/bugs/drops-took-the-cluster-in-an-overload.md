# Drops took most of a cluster in an overload

**Found** by the fixer of [an earlier bug](notices-took-all-of-a-go-clients-buffer.md), whose script then showed a third to a half of the capacity.

**How it showed.** At twice its capacity, a cluster that libraries fed carried 12% of it after 50 s, and still dropped a third of half the capacity 30 s later.

**Cause.** Notices refilled their room for as long as the overload lasted, and each report of the other keys rewrote the whole filter.

**Fix.** An overflow that has filled its notices gets no more, and a report is stored by itself until the filter is worth rewriting. [The design](../twice-the-capacity.md) has the figures, the costs and what failed. The cluster now carries about 70%, where the aim is 90.

**Tests.** `TestAnOverflowThatHasFilledItsNoticesGetsNoMoreWhileItLasts` and `TestReportsOfDropsDoNotRereadALargeFilter`. `TestNoKeyOfALastingOverflowIsLostWithAMachine` guards the keys.
