# `rove recover --stop-marking` did not stop all marks

**Found** by a tester of the operator's tools. About 2,850 of 36,000 new keys were still marked, namely those after the client's first eviction.

**Cause.** After a reset, an event that resumes an earlier source marks its monitor for `--retain`. That rule ignored the operator's word, and a client that has evicted any key sends such an event for every key.

**Fix.** The word ends that rule too.

**Cost.** None.

**Test.** `TestStopMarkingHoldsForEventsThatResume` found the key inconclusive without the fix. The tester's script now finds 0 of 36,000 keys marked.
