# A leader that kept stalling never gave up on a frozen node

**Found by.** `TestKillsAndRebalancesLoseAndDoubleNothing`, once, on a machine with a load of 270.

**How it showed.** One of three nodes was frozen. For three minutes it was never declared down, and no shard served.

**Cause.** Nodes that are short of CPU get up to 3 s of patience after their deadline. Each stall of the leader moved the deadline to just after the present, so the patience began again.

**Wrong guess.** That frequent cursors had left a voter behind the Raft log. But the log showed that the group still committed.

**Fix.** After a stall, only the deadline and the patience together must leave time for one more ping.

**Cost.** None.

**Test.** `TestAFrozenNodeIsReplacedThoughTheOthersKeepStalling` (internal/verify/sim).
