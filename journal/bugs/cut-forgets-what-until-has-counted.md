# A cut forgot what `until` had counted

**Found** by a tester of the rules, on real nodes.

**How it showed.** An instance that needed 26,000 events got them all, and was `overdue`. It took 300 other open instances.

**Cause.** When grouping the facts is too much work, a cut keeps them all as they are. It left out the subtotals for which some of them already stood.

**Fix.** It carries those over (`monitor/keepuntil.go`).

**Cost.** None.

**Tests.** `TestACutKeepsWhatAnAwaitedTotalHasCounted` failed without the fix.
