# An upgrade marked the long keys of a once restored cluster again

**Found** by a tester of upgrades, before any release had it.

**How it showed.** A cluster of `4e200e32` had been restored, and a long key's mark had expired. The rolling upgrade gave it a new `*` `state_lost`.

**Cause.** A long key is marked at each reset, which its header's epoch keeps track of. `4e200e32` left that epoch as it was when it gave a mark.

**Fix.** Once the longest retention has passed since the reset, a key that has had a mark and was written after the reset is owed no other. Until then it has as a rule still got the first, and a second changes nothing.

**Cost.** A long key that `4e200e32` failed to mark at a second restore looks the same, and gets its mark only if the upgrade comes within that retention. An entity with a shorter retention than the longest can still get a second mark from an upgrade that falls between the two.

**Test.** `TestALongKeyThatFormat4HasMarkedForAResetIsNotMarkedAgain`.
