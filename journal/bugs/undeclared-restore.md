# A restore that nobody declares marks nothing

**Recorded** by the project (R4).

**Why no system could do it.** Every disk is then, byte for byte, what a power cut at the time of the backup would have left, so the nodes can't act differently in the two cases.
Marking after every power cut would break the promise that one loses nothing. The files' inode numbers were considered on paper: a snapshot keeps them, and a harmless move to another volume changes them.

A machine that was left as it was does show the others to be old. So does a cursor from after the backup, but it only got 410, since any reader could have made it up.

**Fix, for cursors.** From format 5 on a cursor is signed. One that names a lost history, or a place beyond the end of one, has every shard reset that has left that history. The cursor shows only shards that lost verdicts, so marking just those would miss lost events.
A loss that a reset or a declaration has covered marks nothing again. The node reports it as it does the changes of a lost view, so there is no new message.

**Weighed on paper.**

- Declaring the restore in the operator's place would stop the machines that were not put back, which may have the newer data.
- The secret that seals tokens can't sign, since every client has it. The cluster key alone would let a reader guess at it offline.
- A secret in the view is not enough either. A backup that is tried out has the same one, and its cursor would mark the live cluster. So the signature depends on a new secret and on the cluster key.
- Signing every cursor that goes out would sign an invented place after one read. An unsigned cursor stays so until every shard has confirmed its place.

**Cost.** A cursor is about 17 characters longer. A node whose view is behind a shard's answer gives 503 for a moment, in place of 410.

**Tests.** `TestACursorThatShowsAnUndeclaredRestoreGetsItsKeysMarked` failed before. The others in its file show what marks nothing.

With no such cursor, `TestARestoreIsAPowerCutUntilItIsDeclared` runs both histories from the same disks, and shows that a late declaration still marks the key.

**Open.** A tester of the core found three cases in which a cursor gets 410 and keys stay unmarked. No fix was tried, and `open_cursor_evidence_test.go` has an expected failure for each.

- A cursor names eight histories, so it can't say where an older backup parted from them.
- A backup from before format 5 lacks the secret that signed the cursor.
- A shard that starts late has not left the history when the cursor is heeded, and the next cursor need not show the loss.
