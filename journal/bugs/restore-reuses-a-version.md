# A restore gave a lost file's version to another

**Found by.** A tester of the operator's tools.

**How it showed.** After a restore, a colleague's file got the version of a lost one. A put with the stale `--if-version` then replaced it.

**Cause.** Only a recover skipped versions.

**Fix.** The change that takes an operator's declaration skips 1,000 versions, and up to 999 more at random. A put names the version that it is to become, so a skip now overtakes the puts under way, in a recover too.

**An earlier attempt** skipped exactly 1,000, and was undone for two reasons. Two restores of one backup reached the same numbers, which the random part makes unlikely. And the fault tests of restores counted versions to see whose rules had won. They now compare the versions that were put, and leave out only the skipped numbers and the equal copy after them.

**Cost.** The view has up to 2,000 more freed versions for each restore. Two restores of one backup have the same disks, so nothing but chance or a wall clock can part their numbers, and a version is an index that has no room for a clock.

**Test.** `TestARestoreGivesNoVersionOfTheRulesAgain`, which restores one backup twice.
