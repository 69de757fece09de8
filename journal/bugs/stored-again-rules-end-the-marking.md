# Storing lost rules again kept a lapsed marking from beginning again

**Found by** a tester of the marks under a long `within`.

**How it showed.** `rove recover` lost rules with `within: 10m`, and the marking of new keys lapsed. The operator stored those rules again, and then the missing machines returned. All 20 lost keys were `violated` with no mark.

**Cause.** A returning machine told how long its rules kept a key only if that was longer than the cluster's own time. The two were equal again.

**Fix.** It also tells if the marking has lapsed since the recover. The tester proposed that line.

**Test.** `TestReturningMachinesBeginALapsedMarkingAlthoughTheirRulesWereStoredAgain` failed without the fix. On real nodes, all 20 keys are now marked.
