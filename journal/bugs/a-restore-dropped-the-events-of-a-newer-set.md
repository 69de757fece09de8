# A restore dropped the events of a newer rule set

**Found** by a tester of backups on real nodes. After a restore, the operator put each set again, 6 s apart. The first put opened the intake, and a program's 100 waiting events, of a set that was newer than the backup, were refused and dropped.

**Cause.** Only the backup's own sets await confirmation, and "no rules" is a final refusal.

**Fix.** After a loss of rules, an entity with none gets a retry. That ends with `rove rules confirm`, or ten minutes after the last put. The pending timeout was considered for that, but it is a sender's patience and may be seconds, while this is a person's. To wait for `confirm` alone would let one misnamed entity fill a library's buffer for good, where an operator only puts the sets, as the manual allows.

**Cost.** In that time a misnamed entity gets 503 in place of 400. It begins with format 7.

**Tests.** `TestEventsOfASetThatARestoreHasLostWaitForIt` and `TestLostSetsAreAwaitedUntilAWhileAfterTheLastPut`.
