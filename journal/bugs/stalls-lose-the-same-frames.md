# Nodes that always stalled for over a second got nowhere

**Found** by following up [a run that gave no marks](late-marks-on-a-starved-cluster.md), in the simulator. Five nodes each ran for 80 ms in every 1,200, and no `state_lost` came in 150 s.
Turns of 500 ms did no better, while stalls of just under a second were harmless. All nodes were up, and a shard showed as lost.

**Cause.** After a gap of over a second in its clock, a node holds its work back until a peer confirms the time. It dropped the data frames that it read meanwhile, which are the oldest of each stall.
Repeats are sent as their sender wakes, so they met the same moment each time, and an election never ended.

**A wrong guess.** We first thought that a node had been declared down and could not come back.

**Fix** (`core/halt.go`). The node keeps those frames, and takes them in once it trusts its time.

**Cost.** About 32 MiB of memory at most, until then.

**Test.** `TestNodesThatAlwaysStallForOverASecondStillGetOn` fails without the fix.
