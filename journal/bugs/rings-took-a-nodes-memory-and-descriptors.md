# Rings took a node's memory and descriptors

**Found** by testers of the rings and of the limits. Nodes passed 6 GB after an outage, died at every start beside 60 dead rings, and had no descriptor for their stores beside 520 idle programs.

**Cause.** Each ring and each line had a bound, and their sum had none. Every drainer of a directory also kept a line to every Go program.

**Fix.** [One budget](../one-budget-for-all-rings.md). A drainer locks a Go ring before it connects, as for the others. One with no URL is the exception, since its writer chooses among its drainers, and takes their connections one at a time.

**Test.** `TestStalledRingsStayWithinTheirPoolAndStopNoOther`, `TestEveryRecordOutlivesDrainersWithLittleRoom`, `TestAPumpGetsLittleRoomButEnoughForAnyRecord`, `TestRingsThatWaitHoldNoDescriptorAndKeepDoubtsFromSettling` and `TestOneDrainerAtATimeHasALineToAWriterWithItsOwn`.
