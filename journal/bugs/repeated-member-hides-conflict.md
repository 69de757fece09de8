# A name that came twice in an object hid a conflict

**Found by** a tester of the engine (engine-32). `{"amount":900,"amount":5}` and the same in the other order passed for repeats.

**Cause.** The digest added up all members, while rules read the last of a name.

**Fix.** The digest counts only the last. A repeat is also compared with the digest that the releases gave it, so an event that they stored can still be sent again. Refusing such events was no option, since some may wait in clients' buffers and outboxes.

**Cost.** The scanner keeps each object's members until its end, and allocates for one of over 16.

**Test.** `TestTheDigestCountsOnlyTheLastMemberOfAName` compares random objects with `encoding/json`, and `TestARepeatedMemberCountsAsRulesReadIt` folds them. Both failed without the fix. `TestAStoredEventWithARepeatedMemberCanBeRepeated` guards the upgrade.

**Rerun.** The second event gets 409.
