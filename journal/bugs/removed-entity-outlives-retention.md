# An entity that left the rules outlived its retention

**Found by** a tester of the operator's tools. An entity with `retain: 4s` was taken out of the rules, and 40 s later all its monitors and raw events were still there. So dropping an entity, as one might to be rid of its data, made that data stay longer.

**Cause.** One function gave both the time that senders may count on and the pace of sweeps and erasing. It left out entities that can get no more events, which is right only for senders.

**Fix.** `SendersRetention` is the first, and `ShortestRetention` the second.

**Cost.** The quick pace stays after the entity has gone. Putting it back with no retention of its own ends that.

**Test.** `TestAnEntityThatLeavesTheRulesIsStillErasedByItsOwnRetention` got one hour for one second without the fix.
The tester's script holds.
