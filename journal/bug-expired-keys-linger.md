# Expired keys stayed in the manifest

**Recorded** by the project (R34).

**Cause.** Pebble's manifest has the first and last key of each file that it has had since the manifest began, and the manifest before it is kept too.

**Fix.** An erasure ends by having Pebble begin two new manifests. Pebble has no call for that, and begins one after as many edits as there are files. So the store replaces a file with one empty entry until it has.
Opening Pebble again would do it too, but every reader would have to stop for that.

**Cost.** An erasure makes about one more tiny file, with its syncs, for each file of 2 MiB that it has rewritten.

**Test.** `TestDeletedKeysLeaveTheManifest` (storage/store) found the name in a manifest. There was no script to rerun.
