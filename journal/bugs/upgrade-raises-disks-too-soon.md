# The wait before a migration ended too soon, or never

**Found** by a tester of the upgrade, at `4e200e32`, in four forms:

- Two of five nodes raised their disks although they could never join, so neither release could start the cluster. One alone did so if it reached itself under another name.
- A rehearsal on a backup never started, since the live cluster answered at the old addresses.
- A lone survivor could not take `rove recover`.
- A waiting node ignored `rove restart`.

**Cause.** The wait ended when any new process answered and no old one did. It read only the preamble, which says neither who answers nor whether that has the key.

**Fix.** One condition replaces both: the disk is raised once the control group could start. A probe is now a whole handshake, whose hello names the node and its cluster, and the voters are weighed by the same function as after a power cut. A node also follows a peer of its cluster that has migrated. An old node that answers is only named as the cause. `rove recover` ends the wait unless a member is running, and a restart ends the process.

**A wrong guess.** The recovery first failed at once. The control group still had the time of the node's start, so the call was past its deadline at the first tick.

**Cost.** If every address has changed and no seed has an old disk, the voters can't find each other, and it takes `rove recover`. Give them each other's addresses as seeds instead.

**Tests.** `TestAnUpgradeThatCannotStartLeavesTheDisksToTheOldBinary`, `TestTheSurvivorsOfAnUpgradeCanBeRecovered` and `TestAnUpgradeCanBeRehearsedBesideTheLiveCluster`, with each released binary.
