# An empty disk erased shards that had once been reset

**Found** by a tester of the operator's tools (operator-1). A cluster had been restored or recovered once. Later all nodes restarted, one with an empty or old disk,
and 394 to 790 of 2,000 published verdicts were gone with no mark.

**Cause.** A reset made the home's log jump to `Resets << 48`. The test for "I am the first home after a reset" was that the log ended below that index, which is
true for ever of an empty or old disk. It jumped, declared its empty tables whole, and the members with good copies dropped theirs.

**Fix.** A log jumps only while the view shows the reset as under way, only at the home that was chosen, and only if that has no tables (`replication/reset.go`).
Nothing reads the size of an index any more, so clusters that an earlier release has reset need no migration. The simulator and the log model had each had a copy of the rule, and now share it.

**Cost.** None of its own; see [the reset's one copy](reset-leaves-one-copy.md).

**Test.** `TestOneBadDiskLongAfterAResetLosesNothing`. Without the fix, 20 or 30 of 30 published verdicts were gone in three of its four cases.
The tester's script now reports 0 of 2,000 gone.
