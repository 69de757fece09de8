# A step that came too late was shown as fitting the rule

**Found by** a tester of the page (row 4). With `released`, `cleared`, `paid` from one source, `cleared` was green.

**Cause.** `walkBack` asked only whether a step leads to the next one, also when that was itself after the trigger.

**Fix.** A step that follows the trigger is blamed, here and in `rove explain`.

**Test.** `TestDiagramPutsEachStepWhereTheRuleWantsIt`, case `late`. It runs in Chromium, and failed without the fix.
