# A changed threshold forgot the triggers that had passed

**Found by.** A tester of the rule engine.

**How it showed.** A trigger was `satisfied`, the threshold changed, and an event came that was concurrent with the trigger. Either rule alone gives `unordered`, but the key got nothing.

**Cause.** A changed rule borrowed no triggers.

**Fix.** It takes those of its namesake. If they may not be its own, or it lacks other events, what it finds marks the key.

**Cost.** None.

**Tests.** `TestNoRulePassesOnEventsThatItDidNotSee`.
