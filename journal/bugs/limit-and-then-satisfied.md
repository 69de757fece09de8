# One instance got `limit` and then `satisfied`

**Found** by a tester of the fixes to long keys and full disks, on real nodes.

**How it showed.** A trigger had no room to wait, and got `limit`. Its past came, it was sent again, and the same id was `satisfied`.

**Cause.** The monitor could not remember the event with all its sources in use, or before format 5. Its home dropped a repeat only if that was `limit` too.

**Fix.** The home checks every verdict of a forgetful monitor against the earlier ones, and against those of the same commit (`shard/given.go`). When such a `limit` expires, its instance leaves a row. From format 5 on, [the event is remembered](an-overflow-leaves-a-key-forgetful.md).

**Rejected.** Going by each source's last expired trigger, as after a lost state, would drop the verdict of an earlier instance that is still open. Reborn keys had just that bug: once one verdict of a trigger had expired, its `expect` got none. The home now keeps each source's number as of the loss apart (`shard/shedtriggers.go`).

**Cost.** The home reads a forgetful key's verdicts once, and a row for each new one. A reborn key has one more row for each source with a trigger. A home of release `4e200e32` drops no such repeat during an upgrade.

**Tests.** `TestATriggerThatItsMonitorForgotGetsOneVerdict` and `TestAnInstanceOfARebornKeyMayOutlastItsTriggersOtherVerdict`.

**A mistake on the way.** Checking every forgetful key made a home read all verdicts after a restore. A restored key is now checked only if it was forgetful before, or overflows later.
