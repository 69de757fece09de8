# Timeouts came a little early between distant nodes

**Found** by a tester of the fixes to cluster time. With 90 ms of delay between real nodes, timeouts came up to 0.05 s early, and 0.09 s at `160ee38`.

**Cause.** A deadline is set at the fold, and the contract counts from the acknowledgement. A fixed slack of 0.1 s covered the commit in between, which between distant nodes takes longer.

**Fix** (`shard/timers.go`). The slack is at least three times a peer's usual time to answer, and at most a second.

**A wrong first version.** I took the time after which a peer counts as late. That includes the slowest recent answer, which fades only over hundreds of later ones.
A tester of the fix paused two nodes once for 0.6 s, and for the next 40 s up to 80 of 80 answers that were 0.6 s late passed. With the tester's patch, 2 do, both within the 2 s of grace after the pause.
`TestATimeoutIsPromptLongAfterAHiccup` was 0.68 s late with that version.

**Cost.** Timeouts come up to 0.9 s later while a cluster's links or disks are slow, and an answer within that time still counts. A commit that takes far longer than its neighbours can still use the slack up.

**Test.** `TestAPendingTimeoutBetweenDistantNodesIsNotEarly` was 0.08 s early at 90 ms and 0.2 s at 150 ms without the fix.
In one rerun of the tester's script each, the earliest timeout came 0.01 s after its time without the fix, and 0.33 s with it. So the old code did not fail in that run.
