# A missing link ran from right to left

**Found by** a tester of the page (row 3). With three unlinked events, one of the two missing links was drawn backwards.

**Cause.** The links were placed once, from the last to the first, so the second pushed the start of the first past its end.

**Fix.** They are placed as many times as there are links.

**Test.** `TestDiagramPutsEachStepWhereTheRuleWantsIt`, case `unlinked`. It runs in Chromium, and failed without the fix.
