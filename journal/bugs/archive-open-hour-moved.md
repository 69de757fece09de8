# An archiver wrote on into files that were gone

**Found by** a tester of the archive. After `gunzip *.gz`, which the manual allows, the rest of that hour was lost, and neither the log nor the metrics said so. After a move of the hour's files, `rove check` found none of them.

**Cause.** The archiver kept its open files, and never looked at their names again.

**Fix.** A commit fails unless the summary and the open files are in their places. The archiver then goes on from its last commit, which it remembers, in new files. A move that falls within a commit can still leave a summary with no files, which counts as a gap.

**Test.** `TestTheOpenHourMayBeMovedOrReplaced` failed without the fix.
