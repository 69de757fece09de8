# An identity that a long key had outlived passed as a repeat

**Found** by a reviewer of the tests and promises, by reading.

**How it showed.** A key of over 10,000 events got a different event under an identity that was older than `--retain`. It was acknowledged and ignored, with no mark.

**Cause.** Rows of digests expired, and an event with no digest to compare counts as a repeat.

**Failed attempt.** `Monitor.conflicts` gave the key `*` `limit` whenever a ready event's digest was gone. That marks it for a true repeat too, though the manual promises that repeats are recognised for as long as the key lives. `TestAnEndlessKeyShedsWhatIsPastItsRetention` failed, and the change was undone.

**Fix.** Digests last as long as their key, as they did in `bb9736ec`. Once a digest is gone, a true repeat and a reuse meet the same stored bytes. So one of three had to give way: a bounded disk, no mark for an old repeat, or finding every reuse. Only the first changes no answer, and the rows of past sources had already given it up.

**Cost.** A key that never ends grows on disk by up to 17 bytes an event on each of three nodes. Its state and its memory stay bounded. The digests that `4e200e32` has deleted are gone, and a reuse of those identities still passes as a repeat.

**Test.** `TestAnIdentityThatIsReusedPastTheRetentionIsAConflict` failed without the fix. It now runs in the simulator, since its first form deleted the rows by hand. `TestAnEndlessKeyShedsWhatIsPastItsRetention` now requires that the digests stay until the key expires.
