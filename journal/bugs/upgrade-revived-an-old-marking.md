# An upgrade revived a marking that had long ended

**Found** by a tester of upgrades (backups-10). A cluster of `160ee38` had once been restored. After the upgrade every new key got `*` `state_lost`, and `rove status` failed.

**Cause.** That release ended a marking by comparing the time with the longest retention. The next two stored the end, and the present one goes only by what is stored.

**Fix.** The leader that takes a view out of an old format stores that end, if the old release would have reached it. A marking that was still in force lasts until `--stop-marking`.

**Why not in the migration.** Each disk is migrated by itself, with its own clock, so the voters' logs could come to differ.

**Test.** `TestAnUpgradeKeepsAMarkingOnlyIfItsReleaseHadNotEndedIt`.
