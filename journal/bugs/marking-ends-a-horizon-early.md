# The marking after a restore ended too soon

**Found by** a tester of the operator's tools.

**How it showed.** With `--retain-idle 30s`, a restore lost `cleared` and `paid` of 20 parcels. Their `released` came 45 s later, and all 20 were `violated` with no mark. After a plain restart they got `expired`.

**Cause.** New keys were marked for `--retain-idle`. That stood in for a lost monitor, but not for the tombstone that it would have left.

**Fix.** They are marked for the longer of the two retentions, and for `--retain-idle` more (`cluster/history.go`). The old sum also overflowed with a retention of centuries, which ended the marking at once.

**Cost.** An operator who never runs `rove recover --stop-marking` has marks for 60 days by default, not 30.

**Tests.** `TestNewKeysAreMarkedAsLongAsALostOneWouldBeRemembered` and `TestTheLongestRetentionDoesNotWrapTheMarkingAround` failed without the fix.
`TestALongerRetentionMarksNothingForAResetThatHasLapsed` now waits for the later end. The tester's script had no violation in 20.
