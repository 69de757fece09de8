# A second restore marked no long key

**Found** by a tester of the core, on real nodes.

**How it showed.** Four keys of over 10,000 events were marked by a restore, and those marks expired by age. A second restore took an acknowledged `closed` from each. None was marked, and another `closed` passed a `never` rule.

**Cause.** A home took the flag `Reborn` to mean that a monitor has its mark for every reset, past or future. That stopped being true when marks began to expire. A returning disk's offer was passed over for the same reason.

**Fix.** A header has the epoch of the reset for which its monitor was last marked, and a monitor that has had a cut is marked for each later one (`shard/settle.go`, `forgetful`).

**Rejected.** The tester's patch asked for both `Reborn` and `Marked`. The header's epoch would then differ for good, and one restore would mark the key again after every retention.

**Cost.** A long key that an earlier release marked for a reset may get one more mark for it.

**Test.** `TestEachRestoreMarksALongKeyOnce` failed without the fix.
