# The simulator blames a pair for a verdict that is read again

**Found** by `TestRandomFaults`, seed 5005624 at `afa4f36d` and seed 6015716 at `8c37440c`. The check was wrong, and the nodes were right.

Two machines published a verdict while a third process still waited for its admission. The check passed it. After the admission a reader got the same verdict, and the check failed.
A published verdict must stay readable, so that is no breach.

**Cause.** The check asks whether a third could be heard ever since the verdict was stored. But it asked whether that third was ready only at the time of the read.

**Fix.** The third must also have been ready when the second disk synced the verdict.
We did not count an admission as a trouble, since that would excuse a pair for 200 ms after each.

`TestAPairsVerdictIsReadAgainAfterAThirdsAdmission` scripts the case.
