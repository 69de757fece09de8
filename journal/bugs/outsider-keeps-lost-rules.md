# A node outside a backup kept the rules that the restore took away

**Found** by a tester of the operator's tools (operator-3). A node with `--no-shards` was started after a restore, and judged 200 of 200 parcels by a file that the cluster no longer had.

**Cause.** A view was known by its index alone, and a restore uses indexes again. The node applied the restored cluster's changes on top of its own view.

**Fix.** Each control message names its sender's line: the last restore that its view has, and whether its disk is marked as a backup. Between lines no index, time, change or Raft message counts.
A node passes to a restored line only by a whole view. If that does not continue its own, it drops what it knew and joins afresh (`control/restore.go`). One that was running starts again by itself.

**Cost.** Three more fields in the header of control messages, and one in each history. A restore that is declared on running nodes sends each of them a whole view.

**Tests.** `TestNodeOutsideABackupNeverBringsItsHistoryBack` ("n6 has other rules, in 3 versions" without the fix), `TestNodeThatRunsThroughARestoreCatchesUp` and `TestRandomDisasters`,
whose plots are new. It passed 1,000 seeds, and 14 of the first 45 failed without the fix. The tester's script now gets 200 of 200 violations.
