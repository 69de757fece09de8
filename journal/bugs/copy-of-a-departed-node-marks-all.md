# Trying a backup out marked every monitor of the live cluster

**Found** by a tester of the operator's tools. The cluster had been restored once, and a node had left since. The copy of that node joined the live cluster and declared a restore there, which marked 500 of 500 monitors.

**Cause.** A copy at another address was refused only while the live cluster had a working node of its name.

**Fix** (`control/restore.go`). It is refused whenever another process has had its name since the backup. If the cluster has forgotten the name, it is refused unless one of its seeds is a member; that part has no test.

**Test.** `TestACopyOfANodeThatHasLeftStaysOutOfTheLiveCluster` had a mark without the fix.
