# Several entities with no rules stopped the relay for all others

**Found by** a tester of the clients. `160ee38` has it too.

**How it showed.** Behind 10 entities with no rules and 10,000 rows each, one after the other, a later event was never relayed.

**Cause.** A refused entity rested for 500 ms, and then its oldest rows came first again. Once a pass over such entities took longer than that, the relay went round in them.

**Fix.** Such an entity is treated as a stalled key is. It is left out until a probe of one row is no longer refused.

**Cost.** While an entity has no rules, the probe scans the outbox twice a second, as the batches did.

**Test.** `TestAnEntityWithNoRulesIsSentOneRowAtATime` saw every row sent three times without the fix.

**Rerun.** The tester's script held.
