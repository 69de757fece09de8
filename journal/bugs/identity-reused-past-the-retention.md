# An identity that a long key has outlived passes as a repeat (a limit)

**Found** by a reviewer of the tests and promises, by reading.

**How it shows.** A key of over 10,000 events gets a different event under an identity that is older than `--retain`. It is acknowledged and ignored, with no mark.

**Cause.** Rows of digests expire, and an event with no digest to compare counts as a repeat.

**Failed attempt.** `Monitor.conflicts` gave the key `*` `limit` whenever a ready event's digest was gone. That marks it for a true repeat too, though the manual promises that repeats are recognised for as long as the key lives. `TestAnEndlessKeyShedsWhatIsPastItsRetention` failed, and the change was undone.

**Second attempt.** The home kept the rows of digests for as long as their key, at up to 17 bytes an event on each of three disks. In the simulator all 153 reused identities of an aged key were then conflicts, and its repeats gave no mark. But `TestARecoveredStateGivesNoExpiredVerdictAgain` gave `state_lost` where it expects a recovered state. The change was undone.

We first guessed that the recovery had lost a row of digests. It had lost no row, only the state itself. That test destroys both holders, so `state_lost` is allowed, and the state comes back only if a third machine happens to have it. Without the change it comes back in 3 of seeds 1 to 8, among them the test's own. With the change it does in none. Whether the last host was a holder does not explain the seeds, and the copy that serves is a spare's. The test now [puts the state in the witness's log](../stricter-checks.md#the-causes).

The change stays out for another reason. The contract promises bounded space whatever the number of a key's events, and it would make even a key with one source grow for ever.

**Why it stays.** Once the digest is gone, a true repeat and a reuse meet the same stored bytes. So one of three must give way: a bounded disk, no mark for an old repeat, or finding every reuse.

**Test.** `TestALongKeyTakesAReusedIdentityForARepeatOnceItsDigestIsGone`. [A second reader agreed](../limits-of-any-such-system.md#a-reading-of-every-proposed-limit) that this is a limit.
