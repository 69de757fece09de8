# Cluster time leapt when a node returned while the others restarted

**Found** by a tester of the control group, who tried [the first fix](returning-node-makes-time-leap.md).

**How it showed.** One node outlives the others by a minute, and stops. They run without it. Later they restart, and it returns at that moment: 100 of 100 triggers timed out at once, or 100 fresh violations were deleted.

**Cause.** Processes that start together take the latest of their times, and a starting process takes that of any working one. Neither could tell that the survivor's time had been given up.

**Fix** (`control/clock.go`). Each message names the term of the last leader whose time it carries. A clock from an earlier term counts for nothing, and one from a later term wins.

**Cost.** A node can start again twice in a row, if it takes the time of a second survivor in between (seed 234 of `TestRandomFaults`).
One that only missed an election could [start again with no need](needless-start-after-a-missed-election.md).

**Tests.** `TestANodeThatOutlivedTheOthersMovesNoTimeAtTheirNextStart`. On five real nodes, 100 of 100 triggers timed out early before, and none after.
The control group's tests now fail if a process starts again although no voter has restarted during an outage of the group. They used to restart it without a word.
