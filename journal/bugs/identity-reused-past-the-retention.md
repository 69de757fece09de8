# An identity that a long key has outlived passes as a repeat (open)

**Found** by a reviewer of the tests and promises, by reading.

**How it shows.** A key of over 10,000 events gets a different event under an identity that is older than `--retain`. It is acknowledged and ignored, with no mark.

**Cause.** Rows of digests expire, and an event with no digest to compare counts as a repeat.

**Failed attempt.** `Monitor.conflicts` gave the key `*` `limit` whenever a ready event's digest was gone. That marks it for a true repeat too, though the manual promises that repeats are recognised for as long as the key lives. `TestAnEndlessKeyShedsWhatIsPastItsRetention` failed, and the change was undone.

**Second attempt.** The home kept the rows of digests for as long as their key, at up to 17 bytes an event on each of three disks. In the simulator all 153 reused identities of an aged key were then conflicts, and its repeats gave no mark. But `TestARecoveredStateGivesNoExpiredVerdictAgain` gave `state_lost` where it expects a recovered state. We had not yet found why, so the change was undone.

**Why it stays.** Once the digest is gone, a true repeat and a reuse meet the same stored bytes. So one of three must give way: a bounded disk, no mark for an old repeat, or finding every reuse.

**Test.** `TestAnIdentityThatIsReusedPastTheRetentionIsAConflict` is expected to fail.
