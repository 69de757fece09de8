# The forwarder delivered verdicts again after a restore

**Recorded** by the project (J18, W13). After a 410 a backup can bring verdicts that a reader has had, since [no bounded cursor can remember them all](../cursors-that-remember-lost-logs.md). `rove forward` passed them on.

**Fix.** It appends a digest of each delivered verdict's whole text to a file beside its cursor. Once the cursor has gone past a loss, it leaves out the verdicts that it finds there.
Ids would not do: an instance that is judged again keeps its id, and its new text may be a violation.
Before any loss the file is not read, so an older cursor file still delivers all again. A missing one clears the digests.

**Cost.** 16 bytes for each verdict, in two files of a million each, and as much memory after a loss. The files are not synced, since a lost digest only repeats a verdict.

**What is left.** `rove verdicts --after` and other readers that keep only a cursor still get the repeat. `TestABareCursorGetsNoVerdictAgainThatALaterRestoreBringsBack` is expected to fail, and checks that the text is the same.

**Test.** `TestAReaderGetsNoVerdictAgainThatALaterRestoreBringsBack`, now in the forwarder's package.
