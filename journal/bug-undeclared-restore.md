# A restore that nobody declares marks nothing (open)

**Recorded** by the project (R4).

**Why it is open.** Every disk is then, byte for byte, what a power cut at the time of the backup would have left, so the nodes can't act differently in the two cases.
Marking after every power cut would break the promise that one loses nothing. The files' inode numbers were considered on paper: a snapshot keeps them, and a harmless move to another volume changes them.

**Test.** `TestRestoreThatNobodyDeclaresMarksItsKeys` is expected to fail.
