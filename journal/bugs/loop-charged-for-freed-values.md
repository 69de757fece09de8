# A loop was charged for values that it had let go

**Found by** a second tester of the engine, by reading the new limit of 64 MiB. `s.wanted.filter(w, (s.boxed + s.loose).exists(p, p == w))` gave `rule_error` on an event of 35 kB. `160ee38` gave `satisfied` on the same key.

**Cause.** Only a call gave back what its parts had made, so an inner `exists` or `all`, or a field selection, gave back nothing. A sum of two lists also counted all their items, though CEL only refers to the two.

**Fix.** Every part gives back what its result can't hold, and a sum of lists counts 64 bytes (`rules/memory.go`).
A list or a map that is picked out of a larger new one still counts as all of that.

**Cost.** One more call around such parts. It was not measured.

**Test.** `TestALoopIsNotChargedForWhatItHasLetGo`. All seven expressions were unknown without the fix. `TestAnExpressionHoldsBoundedMemory` passes unchanged.

**Rerun.** Both triggers are `satisfied`, one before the upgrade from `160ee38` and one after it.
