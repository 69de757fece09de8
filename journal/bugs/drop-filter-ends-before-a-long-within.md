# A drop filter lapsed while a dropped event would still have had a deadline

**Found** while fixing [the marking after a restore](marking-ends-before-a-long-within.md). With a `within` of 40 s and a `--retain-idle` of 3 s, a Go client dropped the only event of 100 keys. About 20 s later, 20 of 20 were judged with no mark.

**Cause.** A filter lasted for its entity's retention, but a monitor's retention counts from its last deadline.

**Fix.** Each filter keeps the sum of `--pending-timeout` and its entity's longest `within` at the report, and lasts that much longer.
One that an earlier release stored, or that came while the rules compiled, gets that time once the leader has compiled them. None lapses until then.

**Rejected on paper.** The view's longest `within` is among all entities and versions. One rule of 30 days would have kept the filters of a busy entity that asks for minutes, and marked its healthy keys.

**Cost.** Filters last longer, and have one more field in format 3.

**Tests.** `TestADropIsRememberedAsLongAsADeadlineWouldHaveKeptItsMonitor` failed before. On real nodes all 20 keys now get `dropped`, also if release 160ee38 took the filter, and keys that come after its end get none.
`TestADropIsRememberedAsLongAsItsMonitorWouldBe` expected the old end under rules with a `within`, and now expects the new one with the same margins. `TestDropsMergeAndExpireAndSeenIsASet` has no compiler, so it now tells its nodes that the rules have no `within`.
