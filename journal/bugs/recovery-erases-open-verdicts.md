# A recovery erased the open violations of returning disks

**Found by** a tester of backups (backups-5), from a lead in the journal. Machines returned after `rove recover` with open violations that were older than `--retain`. None of 44 came back, and the disks then deleted them.

**Cause.** A leader turned an offered monitor away by its retention alone, though an open verdict keeps one for `--retain-idle`. The sweep of the copies that a disk has set aside made the same mistake.

**Fix.** Both ask what expiry asks: whether a verdict outlasts the retention. A leader first leaves out those that its tombstone shows to have been given here.

**Cost.** The sweep reads up to 64 batches of a monitor that is past its retention, and keeps one with more for `--retain-idle`.

**Test.** `TestAReturningDiskHandsOverOpenVerdictsThatArePastTheRetention` and `TestAnOlderCopyKeepsItsOpenVerdictsPastTheRetention` each failed without their part.
