# A caller's sync was not vouched for

**Found by** `TestDamageToTheLastSyncedWriteIsReported`, in one of four runs of the whole suite. It was in no release.

**Cause.** An empty frame follows the log's last write once that is at rest, so that damage to the write can't pass for a tear. To spare [an idle node](../an-idle-node.md) a timer, the syncer's goroutine came to time that rest itself.
But a caller may sync while that goroutine sleeps with no limit, and then no frame followed. The test mostly passed because the goroutine had not yet gone to sleep.

**Fix.** The timer is back. We did not measure what that costs a quiet node.

**Test.** `TestACallersSyncIsVouchedForAfterALongRest`.
