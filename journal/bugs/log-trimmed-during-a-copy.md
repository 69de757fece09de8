# The log was trimmed before the new holder was whole

**Found** by a tester of the core, for states (core-3) and for verdicts (core-5). Keepers were away past their grace, and the home failed while their successors were being copied to.
All 200 monitors got `state_lost`, or none of 200 published verdicts could be read, though the old keepers were back with their disks.

**Cause.** The planner dropped a keeper first and copied afterwards. The log was trimmed once the successor had synced it, with its tables still empty. That took the spares' copies, and the entries that the old keepers needed.

**Fix.** The planner seats a successor, and drops the old keeper only when the shard is fully copied without it. That holds for the end of a grace, for a huge key and for a keeper that lags.
The leader also trims nothing until two holders and a third keeper have whole tables. The planner's rule alone misses a holder that returns with an empty disk.

**Why the simulator missed it.** Its ledger recorded what a disk had ever held. It now checks each trim, clear and drop against what the disks hold at that moment.
With only [the donors' fix](spare-copy-never-used.md) applied, the new tests failed that check 46 times: 18 trims, 25 drops and 3 clears. Some of the drops may have been false alarms,
since the check then counted a deposed leader's verdicts that were never committed.

**Cost.** The log grows for as long as a copy takes, and a spare is sent every entry meanwhile. A replacement takes one more epoch. A lookup lists three holders during it.

**Tests.** `TestHopsWithoutTheBackupOutliveTheHome`, `TestVerdictsOutliveTheHomeWhileTwoKeepersAreReplaced` and `TestRandomFaultsDuringSlowCopies`. Without the fix the first lost both keys, and in the second the shard answered 503.
Both scripts hold. They wait for the old holder to leave the list of holders, which now follows the copy, so we also ran them with the failure just after the successor appears. Those held too.
