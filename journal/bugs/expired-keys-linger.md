# Expired keys stayed on the disk

**Recorded** by the project (R34).

## The manifest

**Cause.** Pebble's manifest has the first and last key of each file that it has had since the manifest began, and the manifest before it is kept too.

**Fix.** An erasure ends by having Pebble begin two new manifests. Pebble has no call for that, and begins one after as many edits as there are files. So the store replaces a file with one empty entry until it has.
Opening Pebble again would do it too, but every reader would have to stop for that.

**Cost.** An erasure makes about one more tiny file, with its syncs, for each file of 2 MiB that it has rewritten.

**Test.** `TestDeletedKeysLeaveTheManifest` (storage/store) found the name in a manifest. There was no script to rerun.

## The log that is kept for an absent keeper

**Cause.** No entry is dropped until every keeper has it, and a keeper that is down keeps its seat for up to 5 minutes.

**Fix.** Once a monitor has expired, and the log has not been trimmed for the shortest retention, the home reports such a keeper as it does one that is too far behind (`shard/kept.go`). The log goes when the successor is whole.
Blanking the key's entries was rejected on paper, since every member would have to rewrite its pages alike.

**Cost.** With a retention of under 5 minutes, a restart that takes longer than the retention has shards copied.

**Test.** In `TestAnExpiredKeyLeavesTheLogWhileAMemberIsAway` (verify/sim) the home still stored the key's name 20 s after its event, with a retention of 5 s.
