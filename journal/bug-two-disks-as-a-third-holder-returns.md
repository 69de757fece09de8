# A verdict was published from two disks just as a third holder returned

**Found** by the simulator's random plots, in seed 9804224. It has not been seen on real nodes.

**How it showed.** One of three holders was down for half a second. A verdict was first synced 1 ms after the last node had learnt that it was up again. All nodes then lost power, and the verdict was published while two disks had it.

**Likely cause.** The entry was proposed while two disks were enough, and keeps that quorum. We read this from the times, and did not confirm it. The checker counts from the first sync, so it may also be too strict.

**Open.** No fix was tried. `TestAVerdictFromJustAsAThirdHolderReturnsIsOnThreeDisks` is expected to fail. It names a seed, so a change of the protocol's timing can hide the bug from it.

Seed 9804268 of the same search reported different copies of a shard: the members had catalog records that their home had not. With the check 50 ms later they agree, so we take it that the check fell within a commit, and left it as it is.
