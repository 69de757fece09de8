# Two failures as a voter left needed an operator

**Found** by a reviewer of the changes to copies, in simulated moves with two failures. Among seven nodes a voter got SIGTERM, and two other voters died at about that time. The control group never had a leader again. On real processes 2 of 12 clusters ended so.

**Cause.** The leader removed a leaving voter first, and appointed its successor with the next change. In between there were four voters, which need three. The leaving node was still running, but had no vote. The leader could also make that change just after the two had died, before it knew.

**Fix.** While the leaving voter answers and there is a successor, that is appointed first. Six voters need four, and so outlive two as five do. A voter that is silent is still removed first, since it adds nothing to a majority.

**Cost.** A leaving node keeps its vote until its successor has synced the log.

**Test.** `TestTwoVotersMayFailWhileAThirdLeaves` tries gaps of up to 80 ms, and failed for many without the fix. On real processes none of 24 clusters was left without a leader after the fix.
