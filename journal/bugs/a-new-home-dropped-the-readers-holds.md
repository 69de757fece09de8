# A new home dropped the readers' holds

**Found** by a tester of the core on real nodes. A slow reader renewed its hold every 8 s, as the manual says, and one node had a planned restart. The cursor got 410, and about half of 500 held violations were gone.

**Cause.** Holds live in the home's memory. A new home held everything for 2 s, though a reader's word is good for 10 s. Even a connected feed renews only every 3 s.

**Fix.** A new home holds everything for a whole lease. To put holds in the log would cost a write for each reader and shard every few seconds.

**Cost.** After a change of home or epoch, keys with verdicts expire up to 10 s late, and never by more than their retention.

**Test.** `TestAHoldLastsItsLeaseThoughTheHomeChanges`.
