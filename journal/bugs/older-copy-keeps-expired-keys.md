# An older copy kept expired keys

**Found** by a reader of the journal (J35). A node whose disk had no room for a new copy kept its older one, and with it keys that had expired everywhere else.

**Cause.** Monitors expire by entries of the log, and tables that are aside get none.

**Fix.** A node walks its older copies 24 times in each `--retain`, 64 monitors in a tick. It deletes each that a leader would turn away as expired, with its verdicts, pieces and rows. So a handover loses nothing by it.
The catalog, which counts verdicts by rule and label, is cleared with the last monitor.

**What went wrong.** A packed disk takes a copy only if that is no larger than the older one. Once that had shrunk, the shard never became whole, which `TestADiskThatAnOlderCopyFillsTakesANewOneThatIsNoLarger` caught.
The process now remembers the size from before. After a restart only the room that the expiry has freed counts.

**Tests.** `TestAnOlderCopyThatNoNewOneCanReplaceKeepsNoExpiredKey` failed before. `TestAnOlderCopyLosesOnlyTheKeysThatHaveExpired` checks the other side.
