# A failed read replaced monitors with empty ones

**Found** by a tester of the store, and again by one who followed up its leads. A holder's tables were unreadable for a moment, while the other holder restarted or had the same trouble.
The node ended, and came back with whole files. 10 to 50 of 50 keys that had an event in that moment had lost all their earlier events, with no mark, and a second delivery passed.

**Cause.** A read that fails finds no row, and fails the disk before it returns. The home took that for a new key, and logged a birth over the monitor.
Frames, answers and checkpoints were held back from then on. But the WAL's syncer wrote its batch first and looked at the disk's health afterwards, so the birth was durable, and the next election adopted it.

**Fix.** The syncer looks after it has taken a batch, and before it writes. Any record that follows from a failed read was appended after the failure, so none is written.

We went through the other readers: `Get`, `Splice`, `Fetch`, `FetchKeys`, `Scan`, exports, merges, dictionaries and the tables of the first three releases. Each fails the disk before its result can be seen.
An event's answer needs a commit, which needs the WAL or a frame.

**Cost.** None.

**Test.** `TestRandomFaultsLeaveOnlyWhatARightRunWouldHave` runs the real store through failed reads, failed writes and syncs, full disks, lost writes, kills and power cuts. Its records say what it has read, and a model says what they should.
On the old code all 16 seeds failed: 6 for this bug, and 10 for [tables that are older than their journal](tables-older-than-their-journal.md).
The earlier tests of the store made their records from random numbers, so no failed read could show in one.
