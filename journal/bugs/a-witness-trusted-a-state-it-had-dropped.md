# A witness trusted a state that it had dropped

**Found** by one of 16,000 seeds of `TestRandomFaultsPassNoLateAnswer`. Three nodes were only paused, and a key got `*` `state_lost` within 10 s, under a pending timeout of 40 s. Another node had the state all along.

**Cause.** A witness became home and repaired its shard. Its tail had the key's whole state and then a change to it, and it cached the value that those led to. It lost the lead again, and applied the first entry as a witness does, without the state.
In its second repair the cached value still had a state, so it asked nobody for that one. The first answer about another key emptied the cache, and the repair ended with the state missing.

**Fix.** A member that keeps no states forgets the values of its tail when it applies an entry. A member only fills that cache when it reads through its tail, so an ordinary witness pays one comparison.
An election applies all that is committed before a repair begins, so nothing can go missing during one.

**A wrong guess.** We first looked for a repair that had given up too early. None had: the log had no line of a write-off.

**Test.** `TestAStateIsMissingOnceAWitnessHasAppliedWhatItBuildsOn`. The seed passes with this change alone.
