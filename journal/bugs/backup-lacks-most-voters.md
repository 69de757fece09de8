# A restore kept the newer rules where the backup lacked most voters

**Found by** the simulator, in one of 15,000 seeds of `TestRandomDisasters`. It was not tried on real nodes.

**How it showed.** Five nodes had grown to ten since their backup, and the votes had gone to the new ones. Those started with their own disks and elected a leader.
The restored nodes joined them. The restore was declared, but the rules from after the backup stayed, although the manual said that they never come back.

**Cause.** The disks and the steps are just those of a restore of only some disks, which must keep the newer rules. No node can tell the two apart.

**What changed.** No fix in the nodes is possible. The manual's steps now move the other nodes' data directories aside, and the page of promises has the limit.

**Test.** `TestARestoreWhoseBackupLacksMostVoters` checks both ways. In each, the key is marked and all nodes have the same rules.
