# A holder that joined after the backup stalled the restore

**Found** by a tester of the operator's tools (operator-9). A sixth node was started with the five restored ones, and 341 of 1,024 shards never served.

**Cause.** Its view and logs were taken over the backup's, as when [a node undid the restore](outsider-undoes-restore.md).

**Fix.** The restored nodes ignore it. Since it has tables from after the backup, it stops with an error that says what to do.
Taking its newer logs was rejected, since their monitors may name rules that were lost. So was erasing them unasked, since they may be the only copy of that time.

**Cost.** An operator must empty such a directory.

**Test.** The cases with a holder in `TestNodeOutsideABackupNeverBringsItsHistoryBack`. The tester's script now finds the restored cluster serving.
