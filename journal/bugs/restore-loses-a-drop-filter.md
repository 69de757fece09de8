# A restore loses a drop filter (open)

**Found** by a tester of backups (backups-7). A program's filter was acknowledged, an earlier backup was restored, and the operator ended the marking. Then 50 of 50 keys with a dropped event passed with no mark.

**No node can fix it.** In run A, nothing happens between the backup and the loss. In run B, a program drops an event of a new key, has its filter acknowledged, and ends.
The restored disks are the same, and so is all that follows: the operator's `--stop-marking`, and then the key's trigger. A is owed a pass with no mark, since that is all that the command does. B must not get one.
`TestAKeyWithADropIsMarkedThoughARestoreLosesItsFilter` is run B. The same holds if the event was acknowledged in place of dropped, which is why the command asks that no key from before the loss gets another event.

**If the program outlives the restore,** as the tester's does, it still has its filter. These ways were weighed on paper, and none was built.

| way | finding |
|---|---|
| The library reports its whole filter again to a new identity. | It would fix the tester's run. It needs a new message from the drainer to the writer, in four libraries. That filter has every drop of the process's life, so it would also mark keys whose filters had lapsed or been ended. |
| A node marks all keys of a process that says it has had such drops. | It needs no new library, but undoes `--stop-marking` for `--retain-idle`. |
| Refuse `--stop-marking` while such a process runs. | The operator's remedy is to restart it, which loses the filter for good. |
