# A node outside a backup undid the restore

**Found** by a tester of the operator's tools (operator-4). Its view had a higher index than the restored cluster's. All five restored nodes adopted it and exited, and then 500 of 500 lost keys passed with no mark.

**Cause.** As for [the lost rules](outsider-keeps-lost-rules.md): any view with a higher index won.

**Fix.** The same lines. Nodes from a backup take nothing from unmarked disks, whose answers count as empty ones, unless those are a living cluster, or machines of the backup that have kept their shards. Their first commit declares the restore, in a new era.
The mark moves from the file `RESTORED` into the saved state at the start, so that it ends in the same write that has the declaration.

**Rejected on paper.** Only a jump of the index: the lost history may have had a restore or a recover of its own, and so have jumped as far.

**Cost.** The saved state has one more field, which `160ee38` would ignore. Nodes from a backup listen for a second before they vote.

**Tests.** `TestNodeOutsideABackupNeverBringsItsHistoryBack`, where restored nodes stopped with "a newer process" without the fix.
`TestRestoreGoesOnIfSomeCopiesAreMissingOrUnmarked` guards what worked before. The tester's script now shows no exit, and 0 of 500 keys unmarked.
