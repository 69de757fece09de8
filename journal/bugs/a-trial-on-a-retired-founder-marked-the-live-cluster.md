# A trial on a retired founder's machine marked the live cluster

**Found** by a tester of backups on real nodes. A founder had been removed, and the live nodes' `--seeds` still named it. A backup was tried out on that machine and two others, and all live keys got `state_lost`.

**Cause.** One shared address made two clusters of one family twins.

**Fix.** A seed counts for that only while the view has a member there which has neither left nor been removed. Two clusters with the same list of seeds are twins as before.

A stored list of retired seeds was the first plan. It would not know the founders that left before the upgrade. The price of doing without it is that a seed which has been down for over an hour, and replaced, counts as retired too.

**Test.** `TestATrialOnARetiredFoundersMachineDisturbsNothing`.
