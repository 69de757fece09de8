# A cursor that names none of a node's histories gets 410 too soon

**Found** by a tester of the cursors, on real nodes. Both bugs are open, and neither is a regression.

A cursor names eight histories. If a node has none of them, either a backup from over eight full restarts ago was restored, or the node has missed that many restarts.
Only the shards' answers tell the two apart, but `check` in `internal/protocol/query/open.go` answers 410 without them. The new cursor names the node's own histories.

**The evidence of an undeclared restore is lost.** `heedRemoteLoss` acts only if every shard has answered, and the new cursor shows no loss.
So 0 of 100 keys were marked if the reader's node was cut off or two of three nodes were down, against 100 of 100 with all up.
A reader with `part` asks only its own shards, so it never gets keys marked, even with no fault.
`TestACursorShowsARestoreFromManyRestartsAgoThoughItsNodeIsCutOff` and `TestReadersOfPartsShowARestoreFromManyRestartsAgo` are expected to fail.

**A node that is cut off tells of a restore that never happened.** After it had missed nine restarts, it gave 410 for a fresh cursor, and the new cursor repeated 59 of 59 verdicts.
No key was marked. After three restarts it gave 503. `TestANodeThatHasMissedManyRestartsTellsOfNoRestore` is expected to fail.

See [the undeclared restore](undeclared-restore.md) for why a cursor counts only once every shard has answered.
