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

## Three gaps in the cursors' evidence (J1)

A tester of the core found three cases in which a cursor got 410 and keys stayed unmarked.

**A backup from over eight full restarts ago: fixed for a cluster's first restore.** A cursor names eight histories, so it can't say where an older backup parted from them.
The first attempt took any such signed cursor for evidence. A node that had been cut off through 12 restarts then had a healthy cluster reset, since its view looks like that backup.
So the cursor now counts only once every shard has answered within the view's histories. On three real nodes, 60 of 60 keys were marked, where none had been, and none without a restore.
The tests are `TestACursorShowsTheRestoreOfABackupFromManyRestartsAgo` and `TestANodeThatHasMissedManyRestartsTakesNoCursorForEvidence`.
The place of the parting is unknown, so an earlier declared restore or reset passes for this loss. `TestACursorShowsASecondRestoreFromManyRestartsAgo` is expected to fail. A reader that follows only some shards, or gets its 410 while one is silent, [marks nothing either](cursor-from-many-restarts-away.md).

**Shards that start late: fixed once the cursor is refused.** Such a shard had not left the history when the cursor was heeded, and the next cursor need not show the loss.
Resetting all shards at once worked in the simulator, but would not wait for a machine whose disk is newer. So the node saves which shards are still comparing, and reports each once it has started.
On seven real nodes with one late, 60 of 60 keys were marked in two runs, where 12 had been, and none without a restore. It takes a backup of running nodes: a cursor from after a later restart gets 503 until all shards have started.
The test is `TestACursorShowsARestoreToShardsThatStartLate`. A shard with too few restarted members to count as comparing is still missed.

That test had hidden a second cause, in three of its seven turns. The shards that had lost a verdict started late, and their logs entered the new history after entry 3 in place of 2, probably because each election logs an entry.
The cursor was at entry 3, so it got no 410 at all. No fix was built. `TestACursorShowsTheLossOfOneEntryInAShardThatStartsLate` is expected to fail.

**A backup from before format 5: two attempts failed.** It lacks the secret that signed the cursor. Both attempts made `TestACursorShowsTheRestoreOfABackupWithoutItsSecret` hold, and both were undone.

- Believing unsigned cursors failed all three cases of `TestACursorThatTheClusterHasNotGivenMarksNothing`.
- Signing with the cluster key alone failed none of the cursors' tests that were run. But with no cluster key anybody can then sign, and with one, every reader can guess at it offline.

Whatever such a backup can check must come from what it has, and it has no other secret from the readers.
