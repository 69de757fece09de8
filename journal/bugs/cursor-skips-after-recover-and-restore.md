# A cursor skipped verdicts after a recover and then a restore

**Found by.** A tester of the connectors (connectors-6).

**How it showed.** A backup held 500 unread violations. Three disks were lost, `rove recover` was run, a reader read, and the backup was restored. The reader
got one 410 and then `complete`, but never 104 violations that the cluster had.

**Cause.** A place in a lost history was moved to the shared one if the cursor's first later history had left that no earlier than the cluster did, by a sum
over shards. A later history may go further back, and in a recover the shards that lose nothing can outweigh those that lose all.

**Fix.** Every later history of the cursor is compared. One in which a shard is reset is marked from its beginning, and counts as having kept nothing, so the
reader starts again from the oldest verdict. A shard now also adds its index to each history that it passes over, since a change of leader could split one
restart into two histories and halve the sum. That last part has no test of its own.

**Other ways.** Always starting again is simpler, but would repeat every kept verdict after each restore of a cold backup, which
`TestCursorBeyondARestoreIsRefusedOnce` forbids.

**Cost.** After a recover or a declared restore, a restore of an older backup repeats its verdicts. A cursor that `160ee38` gave has no mark, and gets only the
comparison of all its histories.

**Test.** `TestACursorFromAfterARecoverSkipsNothingOfARestoredBackup` (internal/verify/sim). Without the fix: "the reader never got the verdicts of early6".

**Rerun.** The script held: none of the 500 was skipped.
