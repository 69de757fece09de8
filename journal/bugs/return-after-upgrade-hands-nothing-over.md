# Machines that returned after an old recover handed nothing over

**Found** by a tester of the upgrade, at `4e200e32`.

A cluster of `160ee38` ran `rove recover` and was upgraded. The lost machines then returned with their disks, and about 1,000 of 5,000 published violations stayed missing.

**Cause.** A log counts as one from before a reset if its last epoch is below the shard's `ResetEpoch`. The first two releases noted none, so no log ever did, and the returning tables were deleted as an older copy.

**Fix.** Every reset of those releases made the log jump to an index of `Resets << 48`. So where there is no epoch, a log or a table that ends below that index is from before the reset (`replication.MissedJump`).

**Not chosen.** The leader could give such shards an epoch at the upgrade. But each monitor stores the epoch that it was born under, so all of them would have been marked again.

**Test.** `TestUpgradeAfterARecover`, with each released binary.
