# A node that missed an election started again with no need

**Found** by a tester of [the fix for leaping time](time-leaps-at-a-second-start.md), in seeds 234 and 459 of the control group's `TestRandomFaults`. Later changes moved the failures to other seeds, three in 3,000. The test was right.

**Cause.** A node without a leader yielded to the time of a later term, even if that came from the disk of a process that was only starting. Such a time has stood still, perhaps while the cluster went on.

**Fix** (`control/clock.go`). A disk's word only puts the node's time in dispute. It holds its work back, and starts again if a working node confirms that it is ahead, or if it is elected before any clock of that term has agreed with it.

The node now has time to save the newer state, and a new process took its clock's term from that state. So a time that had leapt could have passed for the leader's. The clock's own term is now saved too.

Seed 2298 then showed another cause. A leader was paused as it started, did not count that time, and gave the cluster its own before it had heard anyone. It now listens for 200 ms after such a gap (`TestALeaderThatIsPausedAsItStartsTakesTheOthersTime`).

**Failed attempts.** A working node that simply ignores starting ones fetches their state, so it can be elected with a time that has leapt. Ignoring them only while its log is too old to be elected did not mend the plain case.

**Cost.** A survivor that wins an election makes the others hold a second one. The saved state has one more field.

**Tests.** `TestANodeThatMissedAnElectionTakesNoTimeFromADisk` failed without the fix. In `TestASurvivorThatIsElectedGivesTheClusterNoTime`, time leaps by a minute without either of the two guards.
The simulator now fails if a node starts again for its clock although it has the leader's time.
