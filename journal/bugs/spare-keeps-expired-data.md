# A spare kept an expired monitor's attributes for good

**Found** by a tester of the operator's tools.

**How it showed.** With `retain: 6s`, a witness was late for 0.15 s, so the spares got a key's entries. A minute after the key had expired, a compared attribute was still in a spare's write-ahead log, in 6 of 8 runs.

**Cause.** The store skipped an erasure unless something had been deleted from its tables. A spare has its entries only in the log, and deletes nothing.

**Fix** (`storage/store/erase.go`). The store erases every half of the retention, whatever has happened.
The tester suggested noting each append instead. That would miss a log that is saved by one erasure and trimmed afterwards, which need not write anything.

**Cost.** An idle node also erases, which is twice a day by default. With `--retain 2s`, a tester saw an idle node write 4 MB/s.

**Test.** `TestOldRecordsLeaveTheWALOfAStoreThatDeletesNothing` found the record in the log without the fix. The tester's script now holds in 4 of 4 runs.
