# A key with thousands of waiting events stalled

**Found by** a tester of the engine's fixes, whose random test of digests ran out of time. `160ee38` has it too.

**How it showed.** A key's first event was missing, so the key was marked and the source's later events waited. On three real nodes, posts of 2,000 such events took 1 to 3.5 s from about the 5,000th, and got 503 past 12,000.

**Cause.** The digest of each event past 256 counts as garbage, but a waiting event keeps its digest. With no deadline, that is half of its record. So the state still seemed half garbage after a compaction, and each event compacted it again.

**Fix.** `tidy` leaves those digests out (`monitor/compact.go`). The count itself is unchanged, since a key's limit on bytes depends on it.

**Cost.** None that we know of.

**Test.** `TestEventsThatWaitForGoodAreOnlyAppended` failed without the fix.

**Rerun.** Each of ten such posts was acknowledged within 0.1 s.
