# After a restore, a lookup of a key in a drop filter led to a false violation

**Found by** a tester of the operator's tools.

**How it showed.** A restore lost `cleared` and `paid` of 20 parcels, and another service overflowed in the outage, so they were in a drop filter. Somebody looked them up.
Later than `--retain` after the restore, `released` came from the first service, and all 20 were `violated`. With no lookup they got `missing_event`.

**Cause.** The lookup gave birth to each monitor at its home, with the mark `dropped`. Only a host asked whether a new key may be one that the shard has lost.
So the monitor did not know that it may lack events, and took one that resumes an earlier source to have no past.

**Fix.** A monitor that is born at its home while new keys are marked gets `state_lost`, as at a host (`shard/settle.go`).

**Cost.** None. Such a key's mark says `state_lost` in place of `dropped`.

**Test.** `TestALookupOfADroppedKeyAfterARestoreLeavesItsPastInDoubt` had the false violations without the fix. With it, the tester's script had none in 20.
