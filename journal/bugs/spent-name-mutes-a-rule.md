# A removed `never` rule muted its namesake

**Found by.** A tester of shared clusters.

**How it showed.** A rule that had fired was removed, and another of its name reported 0 of 20 later matches.

**Cause.** A name has one verdict with no trigger, so the new rule counted as decided.

**Fix.** It goes on looking, and a match marks the key, as after a trial.

**Cost.** A changed `never` rule marks a key on which it fires again. `rove rules` still counts the old rule's verdicts under the name.

**Tests.** `TestNoRulePassesOnEventsThatItDidNotSee`.
