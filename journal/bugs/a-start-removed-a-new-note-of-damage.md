# A start could remove a new note of damage

**Found** by `TestDamageAnywhereFailsTheDiskAndTheNextStartAndGivesNoWrongRow`, once, under the race detector on a busy machine.

**How it showed.** A table was found damaged, and the next start succeeded all the same. The disk would have counted as a copy until the damage was found again.

**Cause.** A start removed the last note of damage only after it had begun to verify tables in the background, which could have written a new one by then.

**Fix.** The old note goes first.

**Test.** `TestAStartRemovesNoNewNoteOfDamage`, which makes the removal slow.
