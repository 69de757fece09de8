# The simulator compared copies in the middle of a commit

**Found** by the simulator's random plots. Seed 9804268 failed with different copies of a shard, and passed if they were compared 50 ms later. The checker was wrong.

**Cause.** The check took the cluster for idle, but the home had just pruned its catalog, in two entries. Its members had logged them, and had yet to hear that they were committed.

**Fix.** If two copies differ, the member gets up to a second to apply as far as its home, and they must then be equal. Copies that differ at one index fail at once, as before.

**Test.** `TestCopiesAreComparedAtOneIndex` has the seed, and failed before.
