# A second restore of some disks was not declared

**Found** by a tester of the operator's tools, who followed an earlier tester's lead. Three disks of a restored cluster were put back from the same backup again, and their marks were dropped.

**Cause.** A declaration was skipped if the view had any later restore than the disk. That is meant for the latecomers of one restore, and an earlier restore looked the same.

**Fix.** A latecomer's disk lists the process that the view names. If it doesn't, the node has run since, and it declares a new restore.

**Cost.** None.

**Test.** `TestSecondRestoreOfSomeDisksIsDeclared` saw one reset without the fix.

**A failed attempt.** At first, a majority of marked voters always went on from the backup's view. The tester's script then saw the declaration, but the two machines that had kept their disks were refused.
Now a marked node follows the newer view of a machine that is in the backup and still has its shards (`TestDeclaredRestoreOfSomeDisksKeepsTheOthers`, which failed with that refusal). The script then held.
