# A drop on an ended key whose state was lost got no verdict

**Found by** a tester who checked a record of requests (record-1). Ended monitors lost both holders, and a client then dropped an event of each into its filter. None of 200 keys got a `*`, not even after a lookup.

**Cause.** An ended monitor whose state is lost is owed no mark until its next event. `home.inDoubt` returned that answer before it asked the drop filter, and `fireTimers` deleted the timer of any lost, finished monitor.
But a dropped event is such a next event.

**Fix.** `inDoubt` asks the filter in every case, and `fireTimers` asks `inDoubt`. The key gets `state_lost`, as the event itself would have given it. The same path serves monitors from before a declared restore.

**The same mistake elsewhere.** The tester's lead was right too: a lookup of an expired key that a filter names gave 404 and no verdict, where the event would have given `expired`. `resolveDoubt` now revives such a key, unless it had a `*` before it expired.

**Tests.** `TestADropMarksAnEndedMonitorWhoseStateIsLost` had no verdict without the fix, and `TestALookupMarksAnExpiredKeyThatHasADrop` got 404. The tester's script now marks 200 of 200 keys with no lookup.
