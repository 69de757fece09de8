# The simulator wanted expiry sooner than it is promised

**Found** by random runs, in seeds 5006264 and 5006582: a key had "outlived its retention".

**Cause.** The check counted on the sweep that follows its jump of the clocks. A home now expires nothing for 12 s after a stall, and that sweep fell in such a grace. The next was a quarter of the retention away, as the manual says.

**Fix.** If a key remains, the check waits for that quarter, and then requires that it is gone. Both seeds pass.
At first it waited about 40 s too long. It now looks a quarter of the retention and 24 s after the keys were due, by cluster time.

**What the exact bound found.** In seed 9201557, one of 3,000, a sweep fell in a grace, so a monitor stayed for a whole period more, where 24 s are promised.
A home now sweeps again when its grace ends, if it has passed an old monitor during that (`shard/sweep.go`). That can cost one more sweep after a failover. `TestASweepThatFallsInAGraceIsRepeatedAfterIt` failed without it.
