# After a restore, the marking ended while a lost key would still have had a deadline

**Found** by a tester of the operator's tools. With a `within` of 10 minutes and a `--retain-idle` of 5 s, 20 of 20 correct keys that a restore had lost were `violated` 25 s later, and 20 real violations passed with no mark.

**Cause.** New keys were marked for a monitor's retention and its tombstone's. But a monitor stays until its deadlines have fired, and its retention counts from that verdict.

**Fix.** The view keeps the longest `within` that any stored rules have had, and the marking lasts that much longer, and `--pending-timeout` too.
A view from an earlier release lacks it, so while new keys are marked the control group's leader also adds that of the newest rules that it has compiled.

**What is left.** A longer `within` is not known if only rules that the restore took away had it, until they are stored again, or if only a version that an earlier release had already replaced did.
Drop filters still lasted for `--retain-idle`. We then fixed [the first](marking-ignores-lost-and-earlier-rules.md) and [the second](drop-filter-ends-before-a-long-within.md).

**Cost.** New keys are marked for longer, unless an operator stops that. A `within` counts even once no monitor has it. Format 3 has two more fields.

**Tests.** `TestNewKeysAreMarkedForAsLongAsADeadlineWouldHaveKeptALostOne` failed without the fix. The tester's script now gives `state_lost` for all 40 keys, and no false violation.
`TestNewKeysAreMarkedAsLongAsALostOneWouldBeRemembered` and `TestALongerRetentionMarksNothingForAResetThatHasLapsed` expected the old end, under rules with a `within` of 40 s. They now expect the new one, with the same margins.
