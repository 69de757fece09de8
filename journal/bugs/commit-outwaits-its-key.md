# A commit that waited in a connection marked its key `expired`

**Found** by a tester who checked a record of clients' requests, with a cut of 5.5 s and a retention of 2 s, and again through [a test that failed under load](three-more-tests-failed-under-load.md).

**Cause.** The sender gave one node up and was acknowledged by another. The first node's commit, or its request for the monitor, reached the home only after the key had expired, and passed for a late event.
If the key had been forgotten too, the commit gave its verdicts a second time.

**Fix** (`shard/tombstones.go`). Both messages say when their first event came to the host. A home ignores one for an expired key if that was half a retention ago, and one for an unknown key after `--retain-idle`.
Nothing is acknowledged then, so an event that really is late gets its mark at the next try. A request for pieces no longer marks a key at all.

A tester of this fix found that it also ignored events for keys that had expired long before. With `--retain 1s`, 120,000 late events got 503 up to four times and took 17 s, against 2 s in `160ee38`.
A home now counts that half only up to its own start or its latest expiry, and they take 2 s again. `TestALateEventMayWaitLongerThanAShortRetention` failed without that.

That still gave a needless 503 with a retention of under 7 s, if the shard had just expired another key or had a new home. With such a retention, a tombstone now says when its own key expired.
`TestALateEventIsTakenWhateverItsShardHasDoneSince` failed both ways without that, and `TestACommitThatOutwaitsAShortRetentionMarksNothing` checks that the first fix still holds.
On five real nodes with `--retain 1s` and cuts of 0.8 to 2.9 s, 49 of 180 late events were taken at the first try before that, and all after. No repeat marked its key.

**Cost.** About five bytes in each commit and each request for a monitor, and as many in a tombstone if the retention is under 7 s. That field is new within format 3.

**Test.** `TestACommitThatOutwaitsItsKeyMarksNothing` failed without the fix for a commit, a request and a forgotten key. On nine real nodes with that cut and retention, 35 of 80 keys were marked before, and none after.
