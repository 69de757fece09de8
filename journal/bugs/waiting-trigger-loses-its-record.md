# A trigger that waits through a change of `record` has none (open)

**Found** by a tester of the core.

**How it shows.** A put for existing keys changes `record` from `attrs.a` to `attrs.b` while a trigger waits. The verdict is right, and has no record. `4e200e32` showed the old record, because it went on judging such a key by the replaced rules.

**Cause.** A waiter keeps only the attributes that its rules read or record.

**Why it stays.** The new record can't be had: two triggers that differ only in `attrs.b` leave the same values in the state, and need different records. The old record could be carried along in a new field of each waiter. We did not build that, since the verdict names the new version of the rules, and its `v` would not be what that version says.

**Test.** `TestAWaitingTriggerHasARecordAfterThatIsChanged` is expected to fail. It also requires that a kept attribute is recorded under a new name.
