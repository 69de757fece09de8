# Two counts with nearly equal limits shared one guard

**Found by** a tester of the engine (engine-3). A violated rule was `satisfied` when another rule's limit differed only past a double's digits.

**Cause.** Terms with equal labels share the set of events that match them, and a total's label is written from the parser's rounded literals.

**Fix.** A total shares with no other term. Nor does a guard that reads bound names, since the same text can mean something else under other names.

**Cost.** Equal totals in several rules each work out their own set. `rove explain` still prints such a literal rounded in a total's name.

**Test.** `TestGuardsThatOnlyLookAlikeShareNothing`. Without the fix the second rule was `satisfied`.

**Rerun.** The rule is `violated`.
