# The names of expired keys stayed in a holder's index

**Found** by a tester of the handover after a recover, who searched the disks once everything had expired. In four of four runs a node's hot file still had key names a minute later. It takes no recover: a witness that becomes a holder is enough.

**Cause.** A birth is first a note, and a later note that the monitor is finished cancels it without touching the index's entries. A copy gives every unfinished monitor an entry, also one whose birth the witness had noted.
If that note was still there when the monitor expired, the entry was never deleted.

**Fix.** An expiry deletes the entry itself (`replica/notes.go`).

**Cost.** A second deletion for a key whose last change is still among the notes. Entries that were left before the fix stay until the node is copied to afresh.

**Test.** `TestExpiredKeysLeaveTheIndex` found a name without the fix. On real processes no file has one now.

**A wrong guess.** The mark after a reset looks like a birth too, but a test with a restore passed without the fix.
