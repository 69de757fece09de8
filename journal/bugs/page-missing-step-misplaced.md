# A missing step was drawn in the wrong place

**Found by** a tester of the page (row 2). It always stood just before the trigger: `cleared` after `paid`, and an `expect` rule's answer before its trigger.

**Cause.** The cause named the step, and not where the rule wants it.

**Fix.** The cause has `before` or `after`, and each missing step gets a column there.

**Test.** `TestDiagramPutsEachStepWhereTheRuleWantsIt`, cases `uncleared` and `overdue`. It runs in Chromium, and failed without the fix.
