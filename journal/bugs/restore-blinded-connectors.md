# While keys were marked, nothing from a connector was judged

**Found** by a tester of backups (backups-4). After a restore that lost nothing, 40 of 40 new Kafka orders got `missing_event`, with 20 violations among them. That lasted until `--stop-marking`.

**Cause.** A row, or a record under `order: log`, follows all earlier ones of its key without naming them. A marked monitor may have lost some, so it never let such an event become ready.

**Fix.** A Kafka connector flags a record that begins its key by the mapping's `starts`. If that was written after the shard's reset, and the monitor was born after it too, then no record of that log is lost, and the log is judged as usual.
Two flags in the state say that the monitor was born marked, and whether it has lost anything since. The key keeps its `*`. It needs format 7 and the new connector.

**Wrong guesses.** We first used the entity's `starts`, but a mapping has its own, and only the connector knows whether an update can be a row's first.
We also meant to trust any start that is folded after the mark. A connector that was frozen across the restore can repeat a start whose successors another has delivered, so the start's own time must decide.

**What stays `missing_event`.** Keys from the backup, keys whose start was written before the reset, the records of a second log, mappings with no `starts`, topics with a break in doubt, and all rows of a database. The cluster can't tell whether those have lost a record.

**What failed.** The fix first covered databases and broken topics too, which [gave wrong verdicts](second-start-hid-a-restore.md). That part is undone, and stays open (`TestANewKeysRowsAreJudgedWhileARestoreMarksKeys`).

**Tests.** `TestANewKeysRecordsAreJudgedWhileARestoreMarksKeys` was the known bug. `TestOnlyALogThatStartsAfterAResetIsJudgedOnAMarkedKey` has the seven cases that must not be judged.
