# A repair asked for an overwritten key

**Found by** the simulator's random faults, before any release had it. Both holders of a shard were gone, and an old disk had every state, yet a monitor ended as `state_lost`.

**Cause.** `MissingInTail` returned keys that pointed into the log, and the repair kept them in its open question. That was harmless while each entry had memory of its own. Once the log became one buffer, filling in one state moved the entries behind it. The repair then looked up a garbled key, found nothing lacking, and finished.

**Fix.** The keys are copied. The other users of `Replica.Entry` were read, and keep nothing across a change.

**Test.** `TestTheKeysMissingInTheTailOutliveARewrite` fails without the fix.
