# A restore takes the rules back, and a violation turns into a pass

**Found** by a tester who followed up the journal's admissions. A limit was lowered after a backup, and 50 payments were `violated`. After the restore they were sent again, and all were `satisfied`, on marked keys.

**Cause.** The rules are part of the backup.

**No fix is possible in the cluster.** Take two runs with the same backup. In one the limit is then lowered and a payment is `violated`. In the other the rules stay, and it is `satisfied`. After the restore both have the same disks, and get the same bytes. Any sure verdict flips one of them.
So only `inconclusive` is right for both, and since a repeat looks like a new event, it would be the answer to every posted trigger for as long as new keys are marked. [That was tried for deadlines](lost-trigger-gets-a-new-deadline.md), and undone.

**Weighed on paper.** A restored cluster could refuse events until its rules are put again. That only asks the operator for what the disks lack, and would stop every restore that follows the manual of an earlier release. The manual now says to put changed rules before senders return.

**Test.** `TestARestoreOfOlderRulesTurnsNoViolationIntoAPass` is expected to fail.
