# A home that had just stepped down crashed its node

**Found** by `TestRandomFaults`, seed 307, at `a301d09c`. No release has it.

**Cause.** A new epoch makes the leader step down and campaign, which applies committed entries before the home is closed. One had a verdict, and pushing that reviewed the reigns, which read the members of a leader that was gone.

**Fix.** Such a review keeps every reign as it is, which only makes the cursor say more. That seed passes at that commit with the fix. There is no script of its own.
