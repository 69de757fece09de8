# Names and data show where they should not

**Found by.** Recorded by the project (R34).

**How it showed.** Behind a private proxy that does not name its callers, outsiders get plain tokens. Expired key names stay in `MANIFEST-*`, and data in the
logs that are kept for an absent member. A node may listen beyond loopback without HTTPS.

**Fix.** The first is [mended](bug-hidden-outsider-gets-plain-token.md).

**Other ways.** The rest is open. The contract fixes what a node needs to listen beyond loopback, and HTTPS is not part of it. Nothing was tried for the manifest and the logs.

**Test.** `TestDeletedKeysLeaveTheManifest` (storage/store) and `TestAnExpiredKeyLeavesTheLogWhileAMemberIsAway` (verify/sim) are expected to fail. In the first, an erasure leaves a deleted key in the manifest and in no other file.
In the second, the retention is 5 s and the witness has announced a restart. The home still stores the key's name 20 s after its event.
A first version of that test cut the power of one node in three, and showed nothing, because that node soon lost its seat. So the data stays only while the absent member keeps its seat, which is for its grace of up to 5 minutes and until a successor is whole.

**Rerun.** There was no script.
