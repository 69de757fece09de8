# A restore that nobody declares marks nothing

**Recorded** by the project (R4).

**Why no system could do it.** Every disk is then, byte for byte, what a power cut at the time of the backup would have left, so the nodes can't act differently in the two cases.
Marking after every power cut would break the promise that one loses nothing. The files' inode numbers were considered on paper: a snapshot keeps them, and a harmless move to another volume changes them.

A machine that was left as it was does show the others to be old, and a cursor that has read further gets 410. Marking every key on the word of such a cursor was not chosen, since any reader could then mark the whole cluster. No fix was tried in code.

**Test.** `TestARestoreIsAPowerCutUntilItIsDeclared` runs both histories from the same disks, and shows that a late declaration still marks the key.
