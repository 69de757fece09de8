# Tables that had lost a copy passed for whole

**Found** by a tester of the store. A node had just been sent its shards, and was killed. Its `tables/CONTENTS` was an earlier version, as after a lost write.
It started with no complaint, and led empty shards. 99 of 300 keys got 404, lost a published verdict and passed a second delivery.

**Cause.** A copy's rows bypass the WAL, and the record that puts them in use did not say what it builds on. An old `CONTENTS` is harmless otherwise, since it also holds the point from which the WAL is replayed.

**Fix.** After an import, the WAL gets a stamp with the number of the tables' last batch. A replay that meets a stamp which the tables have not reached ends there, and wipes the rest.
The disk is then exactly as it once was, and the protocol has an old disk catch up before it leads.

**Options.** A batch number in the replica's record would have left the later records to cope with a copy that is not there. To refuse the start would need an operator, and throw away what the disk does have.
A file beside the journal could lose the same writes as `CONTENTS`. The stamp looks like a record that a crash cut short, which every release drops, so it needs no new format.

**Cost.** One more sync of the WAL for each copy, at most.

**Tests.** `TestAStartGoesBackToBeforeACopyThatTheTablesHaveLost`, and the lost writes of `TestRandomFaultsLeaveOnlyWhatARightRunWouldHave`.
