# A monitor expired while a node held its next event

Found while going through what the project had recorded about expired keys (R13).

**How it showed.** In the simulator, an event came within its key's retention of 10 s and needed a search of 40 s. The key got `expired`, and the event was never judged.

**Cause.** The sweep went by the time of the last commit alone.

**Fix.** It passes over a monitor while a host [reports](overdue-during-search.md) an event that came before the retention ran out.

**The rest of R13.** The paths from a tombstone to a birth were read: a commit on a cached state, a delegation that waits during the expiry, an expiry that is not committed, and a prune that meets a new tombstone.
None gave a second verdict or an empty past within the retention. Past the last horizon a key counts as new, as promised. A key that `fd5eef8` expired left nothing on any disk, so no fix can know it.
An event that waits for a shard which is down while the retention runs out can still find its monitor expired, and is then marked.

**Cost.** Such a monitor stays until the next sweep.

**Test.** `TestAMonitorOutlastsTheSearchOfAnEventThatCameInTime` got `* expired` without the fix.

**Rerun.** The row has no script.
