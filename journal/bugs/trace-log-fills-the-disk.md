# The trace log filled the disk and ended nodes

**Found by** a tester of the core (core-11). On disks of 200 MiB the trace log took 164 MiB, and two of three nodes ended with "no space left on device" in a checkpoint.

**Cause.** The log was bounded only by `--trace-size`. It gave up one segment when one of its own writes failed, and by then the store's next write could fail too.

**Fix.** Before each write, and twice a second while it is idle, the log asks how much of its disk is free. It keeps 1 GiB free, or half of a smaller disk, by removing its oldest segments. If that is not enough it leaves events out, and counts them.

**Cost.** One `statfs` for each buffer. On a disk with under 1 GiB free, `rove explain` has no raw events.

**Test.** `TestTheLogLeavesTheStoreItsRoom` lets a store grow and shrink on a disk of 32 MiB. Without the fix the log grew to 99 MB. The tester's script now has 150,000 events acknowledged with no node ending.
