# A hidden boot id passed late answers

**Found** by a tester of the rings. Under `ProcSubset=pid`, 40 of 40 answers of killed programs passed though they were 3 s late.

**Cause.** With no boot id, a drainer sent records with no age. It also took the first line of the time namespace's offsets for the id.

**Fix.** No tmpfs outlasts a boot, so a file with no id is of this one. For a living writer that names another boot, the drainer waits for its first poll.

**Test.** `TestAClockWithNoBootIsOfThisOne`.
