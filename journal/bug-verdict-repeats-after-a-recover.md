# A follower got a verdict again after a recover

**Found** by new seeds of the simulator, and **still open**. It has not been shown on real nodes.

**How it showed.** In seed 9420389, three of eight nodes lose power and an operator recovers. A follower gets 410, resumes at that answer's cursor, and gets one verdict a second time. Both copies are the same, down to their time.
The manual allows such a repeat only after a restore.

**Likely cause.** [A reset now parts the histories](bug-cursor-skips-what-a-recover-committed.md) where its disks knew their commits to end, which can be before what a reader has read. That fix keeps a cursor from skipping verdicts, which is worse.
The seed passes on a build from before it, but other changes lie between, so that is not proof. No fix was tried.

**Test.** `TestAFollowerGetsNoVerdictAgainAfterARecover` runs that seed, and is expected to fail. Any change to the protocol can give the seed another course.
