# A restore ended as an empty cluster with no mark

**Found** by a tester of the operator's tools on real nodes. The only prepared node was no seed, and came late. The operator put the rules to the cluster that the empty seeds had founded. That no longer yielded, its status was 0, and 20 second deliveries of keys in the backup passed unmarked.

**Cause.** A cluster looked for twins only among those that have a leader, which a backup's disk has not.

**Fix.** A cluster with rules marks its keys, and its status says why, once a backup's disk of another family calls with the same seeds. It can't yield, since it may have acknowledged events. Until that call, it looks to the seeds just like a first start, so the manual now has a seed prepared, which keeps them from founding.

**Cost.** A backup of an unrelated cluster that is started with this one's seeds and key marks it. One of its own backups does not.

**Test.** `TestSeedsThatGotRulesBeforeABackupCalledThemMarkTheirKeys`.
