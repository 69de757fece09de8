# A second restore of some disks was not declared

**Found** by a tester of the operator's tools, who followed an earlier tester's lead. Three disks of a restored cluster were put back from the same backup again, and their marks were dropped.

**Cause.** A declaration was skipped if the view had any later restore than the disk. That is meant for the latecomers of one restore, and an earlier restore looked the same.

**Fix.** A latecomer's disk lists the process that the view names. If it doesn't, the node has run since, and it declares a new restore. If most voters are marked, they go on
[from their own view](bug-outsider-undoes-restore.md), and always declare.

**Cost.** None.

**Test.** `TestSecondRestoreOfSomeDisksIsDeclared` saw one reset without the fix.
The tester's script now sees the declaration, but still fails: it marks three of five disks and expects the other two to join, and those are [refused](bug-holder-outside-backup-stalls-restore.md) until they are emptied.
The manual now says how to keep such disks.
