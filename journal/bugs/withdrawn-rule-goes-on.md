# A withdrawn rule went on working, keeping events and moving attributes

**Found by** a tester of the engine (engine-11, engine-25 and engine-26). An endless guard outlived its withdrawal, 30,000 events that no rule could use gave `limit`, and cards that only the withdrawn rule read reached other disks.

**Cause.** A withdrawal only suppressed verdicts. Guards, the choice of what to keep and the trimming of delegated events all still counted the rule, and a search in the background kept the rules that it began with.

**Fix.** No event matches a term of a withdrawn rule, and trimming leaves its attributes out. A search starts afresh when a rule of its entity is withdrawn, and a loaded monitor is loaded again.

That alone would have made a new bug. While a withdrawal spreads, a state that lacks the rule's events can come to a node that still judges the rule, and give a false violation. So the state records each rule for which it left something out, and a delegated event names the rules that it was trimmed without.

**Cost.** A new kind of record, which `160ee38` can't read. What a key had stored before the withdrawal stays until it expires.

**Test.** `TestAWithdrawnRuleKeepsNothing`, `TestAWithdrawnGuardIsNotEvaluated`, `TestANodeThatLacksAWithdrawalLearnsItFromTheState`, `TestAWithdrawalStopsTheSearchesOfItsRule` and `TestADelegationLeavesOutWhatOnlyAWithdrawnRuleReads` all failed without the fix.

**Rerun.** Both events of the endless guard are acknowledged and the processor rests, the other rule is `violated` with no `limit`, and 0 of 50 cards are on other disks.
