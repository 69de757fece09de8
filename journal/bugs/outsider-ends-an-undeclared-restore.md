# A node outside a backup ended all restored nodes before the declaration

**Found** by a tester of the operator's tools. Five disks were put back and started. A node with `--no-shards` that was in no backup started before the operator had declared the restore, and all five exited with "a newer process has joined".

**Cause.** Until a declaration, a node took any view with a higher index, even one from the history that the restore had given up.

**Fix** (`control/restore.go`). A member of a working group refuses a view that lacks its own last history, unless a gap explains that. Such a view proves a restore, so the node declares it, and the other node then gives its view up.

**Limit.** If that node starts together with the others, the histories have not parted yet, and the cluster takes its view, with its rules.

**Test.** `TestANodeOutsideABackupShowsARestoreThatNobodyDeclared` had the nodes exit without the fix.
