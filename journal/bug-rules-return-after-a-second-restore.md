# Rules came back after a second restore

**Found** by the simulator's random disasters, in seed 9806015. It has not been tried on real nodes.

**How it showed.** A backup of three nodes was restored for the second time, in a cluster that had grown to six and had got a second version of its rules. One restored node and the three others started, and lost power 1.6 s later.
Then all six started. The restore was declared, but the cluster had both versions of the rules, and no node was refused.

**Likely cause.** The restored nodes compared disks with five voters, where the backup has three. So they seem to have taken the control group's state from the nodes outside the backup. We did not confirm that, or which of the steps it needs.

**Open.** No fix was tried. `TestASecondRestoreThatLosesPowerBringsNoLaterRulesBack` is expected to fail. It names a seed, so a change of the protocol's timing can hide the bug from it.
