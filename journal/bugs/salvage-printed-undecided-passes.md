# `rove salvage` printed passes that never counted

**Found** by a tester of backups (backups-8). A node logged answers that it could not commit, and the cluster published `overdue`. Its disk gave 39 of those 60 ids as `satisfied`, with no sign of doubt.

**Cause.** Salvage takes in the whole log, and printed the entries beyond the last that the disk knows to be decided like any others.

**Fix.** A pass in those entries is printed as `{"undecided":…}`, so nothing that reads verdicts takes it for one. Other outcomes stay as they are, as in [a recovery](refused-events-passed-after-a-recovery.md).

**What failed.** We first turned such passes into `state_lost`, as the handover does. `TestRandomDisasters` then lost a published pass at its fifth seed, since a disk often notes a commit only with its next entry.
A cluster must choose one text for an id, but a printout need not, so the pass keeps its text.

**Cost.** A published pass in a shard's last entry may be printed as undecided. That was 1 of the 1,219 passes on the five released disks of the tests.

**Tests.** `TestSalvagePrintsNoPassThatWasNeverCommitted` was the known bug, and `TestSalvagePrintsAPassThatItsDiskShowsAsCommitted` is its opposite.
