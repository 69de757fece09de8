# A drop from before its entity had rules was forgotten too soon

**Found** by a tester of drop filters. A client dropped events, and then their entity got rules with a `within` of 10 minutes. Under a retention of 3 s, 20 of 20 keys were `violated` with no mark 20 s later.

**Cause.** A filter's wait was set once, by the rules of that moment.

**Fix.** The leader raises it to that of the newest rules, and never lowers it.

**Cost.** A longer `within` also prolongs its entity's filters from under shorter ones.

**Test.** `TestADropBeforeItsEntityHasRulesIsRememberedForTheirWithin` failed without the fix.
