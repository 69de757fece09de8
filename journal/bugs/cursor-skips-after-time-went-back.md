# A cursor skipped expired verdicts after cluster time had gone back

**Found** by a tester who checked a record of clients' requests. The voters of ten nodes were killed, and other shards expired monitors for 50 s. All then stopped, and the voters started first.
A reader listed everything, 40 new violations expired unread, and its cursor got 200 and `complete`.

**Cause.** A reading begins at the time of the latest expiry that it has not seen, and is owed only later ones. Those from before the restart lay ahead of cluster time, so no new one counted.
Likewise, the newest list put verdicts from before the restart ahead of new ones.

**Fix** (`shard/history.go`). A shard that enters a new history cuts the times of its expiries back to the present. It also logs that time, and lists no earlier verdict as later.

**Cost.** A few bytes for each history in each shard. A reading that began after the voters' start and before a shard's return can get a needless 410 from that shard.

**Tests.** `TestACursorNoticesExpiriesAfterTimeHasGoneBack` and `TestTheNewestVerdictIsListedFirstAfterTimeHasGoneBack` failed without the fix. The tester's script now holds.
