# A cursor from a trial restore got 503 for ever

**Found** by a tester of backups (backups-12). A forwarder had read a trial of a backup, and was then pointed at the healthy live cluster. It delivered nothing, sent no notice and did not exit.

**Cause.** A cursor with all of the view's histories and more was taken for proof of a restore whose shards have yet to go on. The answer waited for a history that never began.

**Fix.** The node asks every shard, and has its view confirmed again. If all serve and none compares disks, no restore is under way, and the cursor gets 410. Nothing is marked.

**Rejected on paper.** Going by the cursor's signature alone would leave a signed cursor from an undeclared copy waiting. Going by the view alone would give a 410 too early, and so lose the proof, if a node with no shards is admitted before the restored holders.

**Test.** `TestACursorFromATrialRestoreIsAnsweredAtTheLiveCluster` was the known bug. It now requires the 410, and an unmarked key.
