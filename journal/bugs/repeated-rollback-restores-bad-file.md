# A repeated rollback restored the bad file

**Found by.** A tester of the operator's tools.

**How it showed.** A rollback gave up while two nodes were paused, although it was stored. Its repeat undid it.

**Cause.** The error did not say that the put was stored, and a rollback took the last other file, whatever had put the present one.

**Fix.** The error names the stored version. The history notes a rollback, and a second one leaves it in force. The note is at the end of the stored version, where the earlier release ignores it.

**Wrong guesses.** Taking any return to an earlier file for a rollback would need no note, but would refuse to undo a bad file that was put twice.

**What the fix left.** Another tester got the bad file back in two ways: the first rollback named its version, which made no note, or a node of `4e200e32` stored any set, which drops every note.
Now each rollback makes the note, and `rove rules put` notes that it is none. With neither note, a rollback asks for a version if the present file had been replaced before.

**Cost.** To undo a rollback, name the version. So too for a file that was put for the second time by the earlier release, or by plain HTTP.

**Tests.** `TestARepeatedRollbackKeepsItsFile`, `TestARollbackUndoesNoPutThatMayHaveBeenOne`, `TestARollbackThatNamedItsVersionIsSafeToRepeat` and `TestATeamOwnsItsRuleSet`.
