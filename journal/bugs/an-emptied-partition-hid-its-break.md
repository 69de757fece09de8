# An emptied partition hid its break

**Found by** the author of the PostgreSQL source in reading, and shown by a tester with a real connector and `kfake`.

**How it showed.** A topic's retention deleted all of a partition's unread records while its connector was down. Under an explicit `settle`, a trigger was then `violated` for lack of one of them.

**Cause.** Only a fetched record showed the gap before it, and a partition with no records counted as heard at once.

**Fix.** Every 2 s the reader asks where each partition starts that it has not read to its end. If that is past its place, it goes there as it would for a record. A roll call now waits for the cursor, which has the break.

**Test.** `TestNoDoubtSettlesTowardsAPartitionThatLostAllItsUnreadRecords`.
