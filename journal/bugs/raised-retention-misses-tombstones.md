# A raised retention missed the tombstones

**Found** by a tester of old clusters, on real nodes.

**How it showed.** An entity's `retain-idle` was raised from 4 s to an hour while its expired keys had tombstones. Twenty seconds later they counted as new, and 19 of 19 second deliveries passed.

**Cause.** A tombstone stored only its end.

**Fix.** It also stores the retention that this end went by, and lasts as much longer as the present one is (`Tombstone.End`). The walk that deletes tombstones sees only hashes of keys, so each has a hash of its entity too. Earlier releases copy those bytes and ignore them, so the fix needs no new format.

**Rejected.** With no entity in the tombstone, the walk would have to keep all for the longest retention of any entity.

**Cost.** A tombstone has about 9 more bytes before compression, which are the same for all of an entity. One that an earlier release made keeps its end, since nothing says whose it is.

**Test.** `TestTombstonesFollowARaisedRetention` failed without the fix.
