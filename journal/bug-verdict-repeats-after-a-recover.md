# A follower got a verdict again after a recover

**Found** by new seeds of the simulator, and **still open**. It has not been shown on real nodes.

**How it showed.** In seed 9420389, three of eight nodes lose power and an operator recovers. A follower gets 410, resumes at that answer's cursor, and gets one verdict a second time. Both copies are the same, down to their time.
The manual allows such a repeat only after a restore.

**Cause.** [A reset parts the histories](bug-cursor-skips-what-a-recover-committed.md) where its disks knew their commits to end. A follower learns of a commit only with the next entry, so a reader can be further.
In the seed, the witness had 140 entries and knew 139 to be committed. The seed passes if the histories part at the log's end, but a cursor can then skip verdicts, which is worse.

Seed 9624103 fails in the same words at commit 536b9b9.

**Weighed on paper, and not tried.** A cursor holds only an index for each shard. So the survivors see the same whether the reader has read their last entry, or another that the far side of a cut put there.
A ballot for each shard would tell those apart, but would make cursors two or three times as long. Trusting the log's end where most members are at hand would skip verdicts if one of them had promised a later leader just before the cut.

**Test.** `TestAFollowerGetsNoVerdictAgainAfterARecover` stops the home just after it has published a commit, and is expected to fail.
