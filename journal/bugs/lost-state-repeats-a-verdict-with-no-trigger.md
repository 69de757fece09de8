# A lost state repeated an expired verdict with no trigger

**Found** by a tester of the fixes to long keys and full disks, on real nodes.

**How it showed.** A `never` violation expired, and a new match gave another. After both holders lost their disks, the first id came again, beside the second.

**Cause.** The number that set them apart came from the state.

**Fix.** The home counts each rule's expired verdicts in the header of a row, and numbers them as it does the `*` (`shard/shedtriggers.go`). The monitor no longer does.

**Cost.** A row for each rule whose verdict has expired.

**Test.** `TestALostStateKeepsTheIdentityOfAVerdictWithNoTrigger`.
