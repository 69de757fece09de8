# A backup had its program's format

**Found** by a tester of the latest fixes, on real nodes. A cluster had rolled to the new binary, and was not finalized. After it went back, 13add524 refused the backups of that time.

**Cause.** The manifest had the newest format of the command, and not the cluster's.

**Fix.** It has the format of the view that is read after the last shard. One from the start would be too low if the upgrade was finalized meanwhile.

**Test.** `TestABackupHasTheFormatThatItsClusterHadAtItsEnd`, which needs the fix's new signature. The tester's script, with both releases, failed without the fix and holds with it.
