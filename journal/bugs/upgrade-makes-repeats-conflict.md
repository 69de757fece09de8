# After the upgrade from `fd5eef8`, unchanged repeats were conflicts

**Found by** a tester of the engine (engine-12). With several nodes writing to one key, 21 to 39 of 1,000 repeats got 409.

**Cause.** An old monitor compares a repeat with the digest that `fd5eef8` would have given it. That was worked out from the attributes at hand, which a delegation has trimmed.

**Fix.** The node that has the whole event works out its former digests, and they travel with it.

**Cost.** 18 bytes and three more passes over the attributes for each delegated event that has any.

**Test.** `TestADelegatedRepeatIsKnownByItsRoundedDigest`. Without the fix a repeat was a conflict, and a real conflict passed for a repeat.

**Rerun.** 0 of 1,000 repeats got 409.
