# A restore gave a lost file's version to another

**Found by.** A tester of the operator's tools.

**How it showed.** After a restore, a colleague's file got the version of a lost one. A put with the stale `--if-version` then replaced it.

**Cause.** Only a recover skipped versions.

**Still open.** We had each restore skip 1,000 versions too, and the tester's case held. But the fault tests of restores count versions to see whose rules have won, and two restores of one backup would still reach the same numbers. We undid it.

**Test.** `TestARestoreGivesNoVersionOfTheRulesAgain` is expected to fail.
