# A failed disk could make a stopping node panic

**Found** by CI: the store's tests ended with "pebble: closed", in three of six runs of six passes each.

**Cause.** When Pebble gives up on a disk, the store abandons its calls, since they may never return. `Close` then closed Pebble under an erasure that was still going on, and Pebble panics at a call after that.
The renewal of the manifests makes many calls, which is why this began to show. A checkpoint had the same fault.

**Fix.** Pebble is closed only after all calls have ended, abandoned ones too. `Close` itself still does not wait for them.

**Test.** `TestPebbleIsClosedOnlyAfterTheCallsThatWereAbandoned` failed without the fix. The panic has not come since.
