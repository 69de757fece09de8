# One entity's short retention made a node forget every body's progress

**Found by.** A tester, as a lead from the code. We showed it in the simulator, and not on real nodes.

**How it showed.** With one entity whose retention is 1 s, a body of 5,000 keys of another entity got no further on its second try, at a round trip of 200 ms. That brought back [the body that gets 503 for ever](large-body-never-acknowledged.md).

**Cause.** A body's results, and the work on its remainder, ended with the shortest retention of any entity.

**Fix.** They end with the shortest of the body's own entities.

**Cost.** None that we know of.

**Test.** `TestAnotherEntitysShortRetentionLeavesABodyItsProgress` failed without the fix.
