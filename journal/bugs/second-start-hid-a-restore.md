# A second start hid a restore

**Found** by a tester of restores, in [the fix for blinded connectors](restore-blinded-connectors.md). Each order's first invoice was written after the backup, and a second one after the restore.
Ten of ten approved orders were `violated`, and ten of ten held ones passed a `forbid`. `13add524` gave them all `missing_event`.

**Cause.** A start that was written after the reset counted as its key's first. A lost key that gets a second insert looks the same as a new one.

**Fix.** A connector flags a start only if a restored cluster would know of an earlier one. A Kafka connector goes back to the backup's cursor and reads the lost records again, so it flags starts unless the topic has a break in doubt. A slot can't go back, so a database's rows are never flagged.

**Rejected on paper.** An insert whose key is the table's primary key can still follow a lost insert and delete. To make such rows unsure in place of stuck would give the verdicts that more past can't change, but not a missing approval, and needs a doubt that lasts as long as the marking.

**Wrong guess.** We expected false violations from an unbroken topic too. There were none after a restore, or after a recovery from the loss of two disks of three or three of five. In the last, a witness still knew the keys that had lost their state.
By reading, they remain possible if a shard has lost every disk, since the cursor does not go back then.

**Cost.** After a restore, a database's new keys are again not judged until `--stop-marking`.

**Tests.** `TestASecondStartOfALostKeyHidesNoRestore` and `TestASecondStartBehindABreakHidesNoRestore` both gave `violated` before.
