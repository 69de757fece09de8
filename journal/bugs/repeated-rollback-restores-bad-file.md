# A repeated rollback restored the bad file

**Found by.** A tester of the operator's tools.

**How it showed.** A rollback gave up while two nodes were paused, although it was stored. Its repeat undid it.

**Cause.** The error did not say that the put was stored, and a rollback took the last other file, whatever had put the present one.

**Fix.** The error names the stored version. The history notes a rollback, and a second one leaves it in force. The note is at the end of the stored version, where the earlier release ignores it.

**Wrong guesses.** Taking any return to an earlier file for a rollback would need no note, but would refuse to undo a bad file that was put twice.

**Cost.** To undo a rollback, name the version. A put through a node of the earlier release drops the note.

**Tests.** `TestARepeatedRollbackKeepsItsFile` and `TestATeamOwnsItsRuleSet`.
